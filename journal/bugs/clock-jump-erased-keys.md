# Wrong clocks erased keys, and ran jobs, a month early

**Found by** an independent test of jobs, in two forms: all clocks 40 days fast for 3 s, and two fast machines of five that were cut off and frozen.

**Cause.** Dispatchers went by the median of the wall clocks alone.

**Fix.** Cluster time must agree (`jobs/lead.rs`). To compare it with the date itself would stall all timed jobs for an hour after each downtime, so a job keeps how far the two were apart when it was made.
That also covers a job made under a slow clock. A jump that lasts for a receipt's life is still believed, as nothing tells it from a downtime.

**Test.** `nothing_comes_due_early_if_the_clocks_are_fast_or_slow_for_a_while`.

**Cost.** After a downtime of over 30 s, what was waiting is late by up to a receipt's life. Jobs have an optional field `lead`.
