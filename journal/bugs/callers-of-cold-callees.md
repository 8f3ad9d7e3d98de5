# A caller broke a limit only because its callees missed, and that was saved

**How it showed.** An independent check ran a mutation that begins 20 pieces of work one after another. Each holds 8 MiB until a callee has read one key. With the keys cold it got a 422 for 128 MiB,
and so did its retry. Under a new key it got a 200. Callees that hold memory and wait for callees of their own passed the request's 1 GiB in the same way.

**Cause.** Only the call that made a read counted as [having missed](cold-key-counted-many-times.md). Its callers wait just as long.

**Fix.** A miss counts for every caller above it, and from another executor once that callee has returned. A run that is dropped waits for its callees' reads before it begins again, as it did for its own.

**Tests.** `a_caller_that_fits_when_its_callees_hit…` and `so_do_such_callers_fit_the_requests_bound` in `crates/executor/tests/executor/misses.rs`.
`what_waiting_callees_have_written_counts…` had pinned this 422, for callees that waited on a miss. They now wait on another executor to earn it, and the cold form must have no outcome.

**Cost.** A walk up at most 32 callers, in a step that has missed.

## Callees on other executors

That fix left the same fault for a callee that had not yet answered from elsewhere. `crates/executor/tests/executor/slow_callees.rs` showed three forms of it, each a saved 422 for a request that otherwise passes:

| Fault | Fix |
|---|---|
| A callee's executor is slow or cold, so its caller, or its caller's siblings together, hold more at once | The run does not count. The call begins again with all its callees on its own executor, whose order of steps no fault changes |
| A callee waits behind other requests in the slow lane | The call then begins again in the slow lane, with its callees |
| Callees that no other executor takes run here, and pass the request's 1 GiB together | A callee with an affinity is no part of its request's weight, so the request is refused and nothing is saved |

To count such a wait as a miss was simpler. But a function that always holds too much while it has a remote callee would then get 503 for ever, and never its 422.
The first fix's test had pinned the first form, so its callees now earn their 422 by working on the same executor.

Another request is not harmed in this way. Past the executor's bound it is refused unless its own calls pass that, and a bill that a neighbour's collection may have raised is [tried again alone](neighbours-cause-422.md).
