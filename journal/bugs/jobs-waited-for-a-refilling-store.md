# Jobs waited for a store that was refilling

**Found by** an independent test of jobs. A quarter of new jobs did not start until a wiped store had copied their buckets.

**Cause.** The other replicas stood back whenever that store took any step, and it took those of the part that it had.

**Fix.** Pulses list the replicas that lack rows, and dispatchers wait for those no more than for one that is down.

**Test.** `a_replica_that_lacks_rows_is_listed_for_dispatchers` covers the list. The whole was checked by repeating the first run.

**Cost.** Meanwhile some jobs are run twice, though they count once.
