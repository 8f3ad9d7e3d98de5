# A slow live query showed a write after 7 s

**Found by** an independent test.

**How it showed.** A query that ran for longer than its relay looks back was late with its first change.

**Cause.** It was run again in doubt, and then rested for eight times its CPU time.

**Fix.** Only a run for a known write puts off the run for the next.

**Test.** `a_costly_run_that_was_only_in_doubt_holds_up_no_write`.

**Cost.** Such a query may run twice in a row. The app's quota still counts both.
