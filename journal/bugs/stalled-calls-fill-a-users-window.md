# A user's stalled calls got their others a 429

**Found by** an independent test.

**How it showed.** While one ledger had no leader, four waiting calls kept out the user's calls to other ledgers.

**Cause.** A flow's window opened only as its calls ended.

**Fix.** After 1.5 s with no answer, waiting calls may pass the window. The limit of 16 for each user stays.

**Test.** `a_users_stalled_calls_do_not_keep_out_those_that_can_be_served`.

**Cost.** A user whose calls each take over 1.5 s reaches 16 at once sooner.
