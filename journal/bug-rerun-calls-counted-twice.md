# Calls that were run again counted twice

**How it showed.** A request of 12,003 calls got a 200. With 100 ms more work in one callee it got a 422 for making 20,000, which was saved.

**The cause.** The limit went by the statistics of the job. Those kept the calls of a run that was dropped for the slow lane, and took in
other executors' when they returned. So the outcome depended on the machine's speed, and on the number of executors.

**The fix** (`executor/src/call_count.rs`). Each call has its own count, which is taken off its callers' when its run is dropped, and which
the slow lane sends back. A callee with an affinity begins a new count wherever it runs. A call whose count is over the limit
fails even if it caught the error, since which of its callees met that error depends on where they ran.

**Tests.** `the_calls_of_a_run_that_is_begun_again_count_once` and `the_limit_on_calls_does_not_depend_on_where_they_run`, in
`executor/tests/executor/calling.rs`.

**The cost.** `Returned` has a new field. Endless calls with affinities that all fall on one executor are now stopped by the bound on its
memory or the request's time, as they already were on many. Speed was not measured.

**An independent check** measured that, on one executor and on three. Endless calls with random affinities got a 422 within a second before, and now get a 504 after 30 s. With one affinity
they get a 422 for memory, after 7 to 26 s and at up to 1.6 GB. Other functions were answered within 0.6 s throughout, no executor died, and all work stopped with the request.
