# Calls that were run again counted twice

**How it showed.** A request of 12,003 calls got a 200. With 100 ms more work in one callee it got a 422 for making 20,000, which was saved.

**The cause.** The limit went by the statistics of the job. Those kept the calls of a run that was dropped for the slow lane, and took in
other executors' when they returned. So the outcome depended on the machine's speed, and on the number of executors.

**The fix** (`executor/src/call_count.rs`). Each call has its own count, which is taken off its callers' when its run is dropped, and which
the slow lane sends back. A callee with an affinity begins a new count wherever it runs. A call whose count is over the limit
fails even if it caught the error, since which of its callees met that error depends on where they ran.

**Tests.** `the_calls_of_a_run_that_is_begun_again_count_once` and `the_limit_on_calls_does_not_depend_on_where_they_run`, in
`executor/tests/executor/calling.rs`.

**The cost.** `Returned` has a new field. Speed was not measured.

**An independent check** found that this left endless calls with affinities unbounded. They had got a 422 within two seconds, and now got a 504 after 30 s, or a 422 for
memory at up to 1.6 GB. So all of a request's calls, wherever they run, now count towards a second limit, of 100,000. It is the wider because
a request could always make more than 20,000 on several executors. Few calls of an endless tree return, so a job that is still running reports its count to its caller, at most every 5 ms
(`Invoke::Progress`, a new message). A call that is sent again begins from nothing. The tests are `endless_calls_on_other_executors_are_stopped_before_any_returns`,
`the_descendants_of_a_call_that_is_sent_again_count_once` and `calls_beneath_affinities_have_one_limit_wherever_they_run`.

That was not enough. With some 30,000 calls waiting, one collection of cycles outlasted the slice of whichever call set it off. That call was cut off, the others were evicted,
and the tree grew again from nothing until the request's time was up, even a tree that broke no limit. Counting dropped runs had hidden this. A step's first collection
is now no part of its slice, though it is of its CPU time (`a_long_collection_among_others_objects_cuts_no_call_off`). On a busy machine and an unoptimised build, endless
calls with affinities now get their 422 in 1 to 6 s, at about 200 MB.

**Found by** the independent reviews of b050f8b.
