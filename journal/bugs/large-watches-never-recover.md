# Large watches never recovered from an outage

**Found by** an independent test.

**How it showed.** By reading: watches of over 16 MiB together got `results_too_large` for good after one error.

**Cause.** The client dropped every digest, and so asked for all results at once.

**Fix.** It keeps large outcomes, and gives them again itself.

**Test.** `a large result is not fetched again after a refusal, and is still given afresh`.

**Cost.** The client holds a copy of each result of over 4 KiB.

**After a change of user** all results are new, so over 16 MiB of them get `results_too_large`, as a new client's do. Keeping the digests would help only where both users have the same results,
and one user's results would then be a mistake away from another's screen. So that is left as the stated limit.
