# A request left after `hence jobs --pause` had returned

**Found by** two independent checks of recorded histories, under faults.

**How it showed.** One request arrived 1.6 s after the command returned, and another 3.6 s.

**Cause.** A request leaves once its claim's barrier is cleared, which a frozen gateway delays, and nothing looked for a pause again. A script shows that. The two records were not traced to it.

**Fix.** A claimed request waits at its gateway until that holds a lease and the jobs are not paused.

**Test.** `a_request_that_was_claimed_before_a_pause_leaves_only_after_it`.

**Cost.** If its claim runs out meanwhile, it is claimed again. A request that is already being connected still arrives.
