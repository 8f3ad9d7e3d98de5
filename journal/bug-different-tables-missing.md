# Three small lost files hid nearly every key

**How it showed.** Each of three stores lacked a different small, recent table. 99 of 100 older keys could not be read.

**Cause.** Only the lost table knew its ids, so its whole span was set aside, and a recent table spans nearly all places.

**Fix.** The manifest lists the ids of the newest runs that are one table of up to 2,048, in 8,192 entries at most. A table that does not open at
a start then costs only those, and the stores repair each other.

**What stays.** A larger table, one that is lost while its store runs, and a lost piece of index still cost their whole span. Their keys are
refused, and none is given up unasked. The files that are left do not show which keys are sound: take one run in which the lost tables had no row of a key, and one in
which each had its last write. Every store then has the same older value in both. A cure must record more beforehand, such as each run's times, so that
a peer whose own lost table is from other times can supply those. That changes what merges keep and what copies send, and was not tried.

**Tests.** `stores_that_each_lack_another_small_table_repair_each_other`, and
`known_issue_stores_that_each_lack_another_large_table_cannot_read_the_overlap`.

**Cost.** Up to 80 KB more in each manifest, whose appendix has a new field. Speed was not measured. A first try kept
every small table's list in memory, and broke the bound in `weeks_of_writes_wear_nothing_out`.
