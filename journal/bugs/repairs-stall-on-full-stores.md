# Repairs stalled on stores that were 75% to 90% full

**How it showed.** The tests of full stores passed with their own seeds, and failed with a third of all others. After a ledger's loss, or a disk's, some ranges had two copies or one for good.
In one run, the last copy of a third of the keys could not be salvaged, though it was sound.

**Causes.**

- A full store guessed from the width of its damaged spans whether their copy would fit. A few large values made the guess too high, and nothing ever changed it.
- A full store copied only spans that were noted as damaged. So a replica that had lost its disk stopped at 75%, unless one installment took it past that.
- A store that waited for its turn to drop older rows (rule 144) filled nearly all of its free space with copies. When those rows were then chosen, it had no room to write their tables again.
- Rows that could be read again, on a disk that copies had filled, were neither written nor dropped, as the timer of rule 205 ran only for those that could not be read.
- A store with any damage reported 70% in place of its share, even if it was full of sound rows.

**Fix** (rule 221). The guess is gone. A full store copies whatever it lacks of the ranges of which it is a replica, until its folder takes 90% of its room, files that are set aside included.
A round of rereads that finds no room counts as failed. It reports 70% only if those files are what makes it full.

**Tests.** `a_repair_that_fits_is_not_given_up_on_the_way`, `a_replica_that_has_lost_its_disk_copies_all_of_its_ranges_though_that_fills_it`,
`rule_221_…` and `a_store_that_is_full_of_sound_rows_says_so_while_it_waits_for_a_repair`.
`rows_that_find_no_room_…` shows the timer. Each failed without the fix.
`a_repair_on_a_crowded_disk_outlasts_crashes` cuts the power during repairs, and passed with 120 seeds.

Other seeds showed that the first form of this fix had a store report for a moment that it was full: when a copy hit the end of the disk, and when copies counted twice. Both are mended.

**Cost.** While files are set aside, the store adds up the sizes in its folder twice a second. A replica whose new disk is too small now fills it to 90%, and not 75%. Not measured.
If something else keeps a disk full for `--repair-after-s` after a read error, the store drops those rows too, provided that two other replicas are whole.

**An independent check** found that it did so on [old news](store-drops-rows-on-old-news.md) too. It also ran three tests with the least memory that a seed may pick, 200 KB, which no operator can set:
the flag takes whole megabytes, and all three pass with one. `a_thousand_tiny_ranges…` had copied 99.9% in its time, and the stores of `rule_145_…` stop at their bound on memory, as the scripted ledger refuses no writes.
`snapshots_stay_readable…` fails with seed 604 because history gives way when memory is short; it passes if that is switched off. All three keep the seeds and memory that they always had.
