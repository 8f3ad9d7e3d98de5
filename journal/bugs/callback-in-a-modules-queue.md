# A request that queued a callback in a module got a 200 without its write

**How it showed.** Three mutations each put `() => work(ctx)` in a module's list, which the first went through. Two got a 200 and wrote nothing, and the first a 422. Each works alone.
An independent check of [an earlier fix](requests-meet-in-a-module.md) found it.

**The cause.** [Rule 252](requests-meet-in-a-module.md) sees calls meet only through promises, and here there is none.

**The fix** (rule 253). All work for a call needs its `ctx`, or that one's `call`, and both refer to one token. If that is still in use when a mutation returns, the call is entangled, and runs again alone.
Garbage does not count, nor a `WeakMap`'s entry for the `ctx`, nor a variable or field of the top level's that merely holds it. `engine/leftovers.c` tells them apart by trial deletion.
A call that uses another's `ctx` is entangled too, since the callback may have been run before its own call returns.

The same test now decides for pending promises, in place of "the modules' state has changed", which was wrong both ways. A request whose work another had taken out of the queue
still lost it, as the module was then as before. And in an app with any changing state, a mutation with a promise in a cycle of garbage ran twice, and one that waited on nothing evicted all beside it.

A callback that nothing runs even when its request is alone was never begun, as in any JavaScript.

**What failed.** A walk from the top level's objects to the token. It missed work that another call had taken into a local variable.

**Tests.** `a_callback_in_a_modules_queue_is_run_for_its_request` and those after it, in the executor's `sharing.rs`. `a_ctx_is_of_no_use_in_another_call` now looks for the refusal
in the thief's first run, as its second finds no `ctx` to take.

**An independent check** found both changed tests as strict as before, and that the fix had made ordinary mutations slow. Where `ctx` lay in a cycle, as with a recursive closure, it walked the objects of all later calls, and the top level's:
9,000 such callees took 7.3 s, against 0.34. Now each call's objects are kept together on the collector's list, and the trial takes in more only until it has its answer, so they take 0.37 s
(`ending_a_mutation_costs_no_walk…`). A `logger.ctx = ctx` no longer runs the call again.
The runtime's and the executor's tests then ran with the C under AddressSanitizer and UBSan, which reported nothing.

**A second check** found two faults, each with a test that failed first.

- For a time, a pending promise did not count if none of the call's work waited for it. A request that left an id and such a promise in a batch then got a 200 without its write, since the call that flushed the batch
  settled the promise and so counted for nothing. That was undone (`a_write_that_is_left_to_a_batch…`).
- The note of what memos can reach (rule 160) kept a `ctx` in use if that was a key of a `WeakMap` that a memo reads, or in a logger's field. Every such call loaded an engine. Now the note is dropped, and the trial repeated,
  before a call is found entangled (`nor_does_a_ctx_that_a_memo_can_reach`).

It found no fault in the collector's new order. test262 has as many failures as before, and 160,000 calls with cycles, weak maps and generators added under 1 MB to one engine. Among collections and cut-offs, each 200 had its writes.

**Still open**, each with a `known_issue_` test.

- A request that leaves only plain data in a module, with no promise and its `ctx` at most in a variable or field, gets a 200. If the call that was to make its write is run again, that is lost.
  When it returns, it has done just what a request does that adds an id to a module's table of those seen. Counting a `ctx` in a field was tried first: it slows every app with a logger, and misses a batch that keeps none.
  An independent test then lost 344 of 400 such writes on real processes, and a second fix was tried: a mutation is entangled if it ends while another call waits in its engine, and the modules'
  state has changed. That passes the test. But packages fill their own tables as they run, so a plain app with zod fell from 1,143 mutations a second to 105 (debug build, 32 clients),
  and five tests of calls that only share a table failed. It would time out ordinary apps to save one that does not wait for its own write, and was undone.
- `current = { ctx }` is slow, as below. With zod and one executor, 32 clients got 40 answers a second (debug build), against 1,700 without that line, and 512 waited up to 19 s, though all got a 200.
  Another app on the machine was not held up.
- A call whose pending promise lay in a cycle of garbage, and was collected in another's step, searches the whole heap for it. 1,000 such callees took 0.03 s, but 9,000 passed a limit of 4 s.
  Ignoring promises that nothing awaits avoided that, and lost the write above. Each call's count would have to be kept where the finalizer can reach it.

**Cost** (debug build, with zod; a plain call takes 1.5 ms). An entangled call loads an engine, and evicts those beside it. So does a mutation that leaves `current = { ctx }`, or a closure over its `ctx`, in a module for no purpose,
as nothing tells that from a queue of one job. It gets its answer and a warning, in 70 ms, or 280 with 200,000 objects at the top level. With that many, `logger.ctx = ctx` takes 14 ms.
