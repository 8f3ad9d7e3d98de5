# A pulse could keep a lost history in the caches

**Found by** a reading, in an independent test of the promises. It was not seen on real processes.

**Cause.** A serving node took ten more seconds of closed time to show that the ledgers had run through a start. A pulse of the new history could say that before the map did otherwise.

**Fix.** A pulse names its history, and counts only under a map of the same.

**Test.** `only_a_start_that_the_ledgers_did_not_run_through_breaks_it`.

**Cost.** Ten bytes in each pulse.
