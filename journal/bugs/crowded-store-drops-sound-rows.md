# A crowded store dropped sound rows after a passing read error

**How it showed.** In the simulation (seed 1098, just after 7fee5a2), one store had read errors for a moment while its disk was full. Two other machines were then destroyed, and two ranges were lost for good.

**Cause.** The store had set its rows aside. A store that is over 60% full dropped such rows as soon as two other replicas were whole, though they could by then be read again.

**First fix.** It waited for `--repair-after-s`. A longer error still cost the copy, and so did a short one beside older damage, as one timer served the whole store.

**Second fix** (rules 205 and 220). Dropping is now the last resort.

- The disk must be full, and not only crowded, with no room for the copy. The timer begins again with each new damage, and with each row that is read again.
- A reread that fails also writes a small file and reads it back from the device. If that fails too, the disk is out and not those files. The store then copies nothing, so it does not fill, and no timer runs.

Trying that showed three ways in which a repair made a store count as full, so that it dropped rows or the cluster gave 507. They may be the two 507s that an independent check once saw; that run was not kept.

- Compaction took files for largely dead because a part of them was set aside, and copied the rest out, which freed nothing. It now leaves them.
- Rows that were read again counted as used up to half a second before their files counted as capacity. In that moment a store dropped the rest, which it could by then read.
- A store that waited out the timer reported its disk as full. It now reports 70%, if two replicas of every range are whole.

A test with random errors then found that copies could starve the rereader. They took every span before it, filled the disk, were dropped and began again, though the rows could by then be read.
Once a copy has found no room, copies now wait for one whole round of rereads. A reread also no longer leaves out what is being copied, and is no larger than half of the free space.

Other seeds showed two ways in which a repair never ended. A store over 75% full copied nothing, so one bad value cost it that range for good. It now [copies up to 90%](repairs-stall-on-full-stores.md)
(`a_full_store_repairs_a_damaged_value`). And where copies had used the disk's last bytes, a reread that could not be written forgot what it had failed to read, so the timer never ran
(`a_repair_that_has_used_all_the_room_still_drops_the_damaged_rows`).

**Tests.** `any_one_crowded_store_has_all_its_rows_once_random_read_errors_have_passed`, `a_crowded_store_that_has_lost_tables_for_good_is_repaired_at_any_rate_of_copying`,
`rule_205_…`, `rule_220_…`, `a_long_read_error_costs_a_crowded_store_no_rows`, `older_damage_does_not_make_a_crowded_store_drop_rows_for_a_short_read_error`,
`a_crowded_store_drops_no_rows_for_a_copy_that_never_comes` and `a_store_that_waits_to_drop_its_damaged_rows_does_not_count_as_full`.

**Cost.** Where the damage is lasting and a copy does not fit beside it, the repair ends up to `--repair-after-s` and two seconds later. A store with unreadable rows syncs one small file in each try. Not measured.

An independent check found that the report of 70% also hid a store that was full of sound rows, and [four more ways](repairs-stall-on-full-stores.md) in which a repair never ended. Those are fixed.

**What that left.** Some files fail for `--repair-after-s` while the disk reads others, their copy does not fit, and they come back just as the two other replicas are lost:
`known_issue_a_long_loss_of_some_files_…`. Up to the drop, the store sees just what it would if the files were gone for good. Then a repair must reuse their room, since files of blobs
have values from all over and [are freed only together](missing-table-never-repaired.md). To wait for ever would leave two copies for ever.

**An attempt that failed: never drop damaged rows.** The known issue's test then passed, and five of the other 25 tests of room failed, as repairs did not end:
`a_crowded_store_that_has_lost_tables_for_good_…`, `a_repair_that_has_used_all_the_room_…`, `a_repair_on_a_crowded_disk_outlasts_crashes`, `a_store_that_waits_to_drop_…` and `rows_that_find_no_room_to_come_back_…`.
Files that are gone for good would leave two copies until an operator came, which is worse. It is not kept.

**Last fix: never drop, after all** (rule 94). The attempt above was judged by tests that had only three stores. Two copies until an operator comes is what a dead store costs
such a cluster too, and it is not worse than a loss. Placement already moves the ranges of a store that can neither read nor replace its rows, and lets it go only once three others
are whole. So the fix only deletes: the drop, its timer and the timer's four resets. Both tests of the known issue pass. The same five tests failed as before. Each now expects the store
to keep its rows and ask for room, and then brings in a fourth store.

One of them found that a store whose full disk had stopped its frontier said that it waited for a ledger. It now asks for room first. More seeds found that a store which lacked
anything never swept the ranges that had left it, though its repair needed their room. It now does once it lacks room. Where all three stores are over 75% full, one new store may not be enough.

The test on real processes, `a_store_with_no_room_for_a_copy_keeps_the_rows_that_it_cannot_read`, then lost the last copy in another way, which had nothing to do with room. Rows that are set aside
at a start listed the files that were there, and so not the missing ones. A file that was put back while the store was stopped passed for a leftover, and the next start deleted it. Earlier tests had
put files back under a running store, or had left their lists of ids, which share their numbers. Now no unlisted file is deleted that is older than some rows which are set aside
(`files_that_are_put_back_while_their_store_is_down_are_read_again`).

**Not built.** A store could drop its rows once two others and the backup have them. But nothing shows it that the backup can still be read. Or a copy could reuse the values that the old
files of blobs already hold, which needs a way to find them without the lost tables.
