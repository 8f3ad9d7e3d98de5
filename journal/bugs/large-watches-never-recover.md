# Large watches never recovered from an outage

**Found by** an independent test.

**How it showed.** By reading: watches of over 16 MiB together got `results_too_large` for good after one error.

**Cause.** The client dropped every digest, and so asked for all results at once.

**Fix.** It keeps large outcomes, and gives them again itself.

**Test.** `a large result is not fetched again after a refusal, and is still given afresh`.

**Cost.** The client holds a copy of each result of over 4 KiB.
