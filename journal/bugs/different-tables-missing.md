# Three small lost files hid nearly every key

**How it showed.** Each of three stores lacked a different small, recent table. 99 of 100 older keys could not be read.

**Cause.** Only the lost table knew its ids, so its whole span was set aside, and a recent table spans nearly all places.

**Fix.** The manifest lists the ids of the newest runs that are one table of up to 2,048, in 8,192 entries at most. A table that does not open at
a start then costs only those, and the stores repair each other.

**An independent check** added the larger tables. Each table of a fold or of a merge above the oldest run has a `.ids` file beside it. Its whole span is still
set aside, but the rereader then recovers the places between the first 2,048 listed ids, peers fill the holes, and it goes on to the next 2,048. On real processes,
three stores that each lacked a table of 12,000 ids were alike in 5 s. A first try told all ids apart at once, and at 80,000 the manifest reached 34 MB.

**A second check** found two faults. Replicas number their files alike, and one's list passed for another's, so lost ids read as absent or older. The manifest
now keeps each list's checksum (rule 146, about 10 bytes a table). And lists were not used for a lost piece of index: with different tables zeroed up to their
footers, no older key could be read. The round after the one that finds such a piece now treats it as a lost table. On real processes that healed at once, and
in 8 s with 12,000 ids and a kill of each store.

**If every store lacks the same ids,** the first 2,048 are never repaired, so the rest of the span stays unreadable until `hence storage recover`. Telling all apart at once was tried again, with 9,000 ids.
The other keys could then be read. But each hole cuts every run, so the manifest, which each commit writes, was 1.3 MB at rest and 3.8 MB under writes, and a table may have a million ids.
A heartbeat also lists only 4,096 spans, so the command no longer knew that it needed more passes (rule 147). It was not kept. A fix needs rows that mark an id as lost inside a whole span, which is another format.

**What stays.** A table with no list still costs its whole span, and a lost piece of its index costs the span of that piece. The oldest run has no lists, as it has nearly every id, and they
broke the bound on files in `weeks_of_writes_wear_nothing_out`. Those keys are refused, and none is given up unasked. The files that are left do not show which are sound: take one run in which
the lost tables had no row of a key, and one in which each had its last write. Every store then has the same older value in both.

**Tests.** `stores_that_each_lack_another_small_table_repair_each_other`, the same with `large`,
`stores_that_each_lose_the_index_of_another_table_repair_each_other`, `rule_146_a_lost_table_goes_by_no_roster_but_its_own`, and
`known_issue_stores_that_each_lack_a_large_table_and_its_roster_cannot_read_the_overlap`.

**Cost.** Up to 80 KB more in each manifest, whose appendix has a new field. A file of about 3 bytes an id for each recent table, which is not synced. Speed was not measured. A first try kept
every small table's list in memory, and broke the bound in `weeks_of_writes_wear_nothing_out`.
