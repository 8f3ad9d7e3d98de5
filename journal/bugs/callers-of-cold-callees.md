# A caller broke a limit only because its callees missed, and that was saved

**How it showed.** An independent check ran a mutation that begins 20 pieces of work one after another. Each holds 8 MiB until a callee has read one key. With the keys cold it got a 422 for 128 MiB,
and so did its retry. Under a new key it got a 200. Callees that hold memory and wait for callees of their own passed the request's 1 GiB in the same way.

**Cause.** Only the call that made a read counted as [having missed](cold-key-counted-many-times.md). Its callers wait just as long.

**Fix.** A miss counts for every caller above it, and from another executor once that callee has returned. A run that is dropped waits for its callees' reads before it begins again, as it did for its own.

**Tests.** `a_caller_that_fits_when_its_callees_hit…` and `so_do_such_callers_fit_the_requests_bound` in `crates/executor/tests/executor/misses.rs`.
`what_waiting_callees_have_written_counts…` had pinned this 422, for callees that waited on a miss. They now wait on another executor to earn it, and the cold form must have no outcome.

**Cost.** A walk up at most 32 callers, in a step that has missed.

**What stays.** What a caller holds while its callees run on other executors still depends on how soon those answer.
