# A request that queued a callback in a module got a 200 without its write

**How it showed.** Three mutations each put `() => work(ctx)` in a module's list, which the first went through. Two got a 200 and wrote nothing, and the first a 422. Each works alone.

**The cause.** [Rule 252](bug-requests-meet-in-a-module.md) sees calls meet only through promises, and here there is none.

**The fix** (rule 253). All work for a call needs its `ctx`, or that one's `call`, and both refer to one token. If that is still in use when a mutation returns, the call is entangled, and runs again alone.
Garbage does not count, nor a `WeakMap`'s entry for the `ctx`, nor a module's variable that merely holds it. `engine/leftovers.c` tells them apart by trial deletion among the objects made since the call began.
A call that uses another's `ctx` is entangled too, since the callback may have been run before its own call returns.

The same test now decides for pending promises, in place of "the modules' state has changed", which was wrong both ways. A request whose work another had taken out of the queue
still lost it, as the module was then as before. And in an app with any changing state, a mutation with a promise in a cycle of garbage ran twice, and one that waited on nothing evicted all beside it.

A callback that nothing runs even when its request is alone was never begun, as in any JavaScript.

**What failed.** A walk from the top level's objects to the token. It missed work that another call had taken into a local variable.

**Tests.** `a_callback_in_a_modules_queue_is_run_for_its_request` and the five after it, in the executor's `sharing.rs`. `a_ctx_is_of_no_use_in_another_call` now looks for the refusal
in the thief's first run, as its second finds no `ctx` to take.

**Cost.** Such a call loads an engine, and evicts those beside it. So does a mutation that leaves its `ctx` in a module's object for no purpose, or races a module's promise that never settles. With zod in a debug build, 96 such mutations took 3.7 s, against 0.2.
One whose `ctx` lies in a cycle, as with a recursive closure, takes a few passes over the young objects and the top level's, unbilled.
The young objects include those of calls that began later, so that is quadratic in how many such mutations wait at once. In a debug build, 1,000 such callees of one request took 0.46 s (0.03 before),
and 9,000 took 7.3 s (0.34 before). Keeping each call's objects together would mend that, but the collector reorders the list.
