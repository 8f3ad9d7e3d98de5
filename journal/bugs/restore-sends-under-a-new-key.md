# A restore sent a request again under a new key

**Found by** an independent test of `ctx.send`.

**How it showed.** A job that waited at the backup's moment ran in both clusters, and its charge had two keys.

**The cause.** A job's id, which is its request's key, was random in each run.

**The fix.** The jobs that a job or a timer makes are named by their cause, their content, and how many like them came before (`jobs/src/lineage.rs`). Callees get a cause in the same way. An app may also set the key.

Numbering the requests in order was rejected. It would survive a date in the body, but a job that walks a list could give one order the key of another, which the receiver would drop.

**The cost.** Two hashes for each job or mutation that a job makes or calls. A request that differs in its second run, or whose client repeats a mutation that the restore has undone, has a new key unless the app sets one.

**Test.** `a_job_that_runs_again_after_a_restore_sends_each_request_under_the_same_key`.

**An independent test of the fix** got a new key in three ways. The response's arguments no longer count (`a_requests_key_does_not_depend…`). A callee's arguments and a timer's failed tries still did.

**The second fix.** A timer's run is named by its schedule, its period, and how often it has been put back with the clocks. A callee names a job as its step's first call would.
If several calls thus give one id, the step runs again, and only those jobs are named by their callees' arguments. To rename them at the commit was turned down, as their callees would have been told one id.
It costs such a step a second run. Tests: the one above, now with a date among a callee's arguments, and `a_timers_run_has_the_same_cause_after_failed_tries…`.

**The third fix.** That second run keeps its mutations on one thread, where the repeated requests share one count (`executor/src/gathering.rs`). They are the same, so any order gives the same set of keys.
A callee that runs again gives its numbers back, and one that computes for long takes the whole step to the slow lane. It costs such a step its callees' affinity, and their running side by side.
Test: `a_request_that_several_callees_send_keeps_its_keys…`.

**The fourth fix.** If a number went unused, as when its callee threw, all those requests were named by their callees' arguments after all. And an independent test found that equal requests with different
`then`s swapped their keys, which gave all that followed them new ones. Now a callee that throws or is dropped gives its numbers back. If that leaves a gap, or the requests differ in `then` or `at`,
the step runs once more with its mutations in turn, in the order of their calls. Each sees only what its caller had written when it was called. A callee's arguments no longer count anywhere.
Tests: the last one, where the callee that throws now has random arguments too, and `equal_requests_whose_responses_go_to_different_calls…`.

**Its cost.** Such a step runs three times, and in the last its callees' reads do not overlap. All three share a job's 28 s.

**What that left open.** A scheduled job is named by its arguments, so one with a date among them gives its requests new keys. To name it by its place instead would do that to every job that is scheduled after an `await`
beside others, as their order depends on what is cached. For that reason too, equal requests with different `then`s can still swap keys if one call makes them, or calls their callees, in another order.

**The last fix.** All of the above is deleted: [the app names each request](../named-sends.md).
