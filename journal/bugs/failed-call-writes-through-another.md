# A mutation that got a 422 was applied by another request

**How it showed.** By reading how a step finds its call. An app kept a lock or a queue in a module's variable, as `p-limit` does, and its function took `({ call }, args)`.
A request that waited for the lock got a 422, since it waited on nothing of its own. When the holder let go, the failed request's work went on in the holder's step,
and its `call` ran a mutation as the holder's callee. Those writes were saved.

**The cause.** A `call` that had been taken off its `ctx`, or was reached through a proxy or a prototype, acted for whichever call was running. All else that writes checks its `ctx`.

**The fix** (rule 251). Each `ctx` has its own `call`, which is bound to it, and throws in another call's step. A `now` or a `uuid` that is taken off still serves the running call, as neither writes.

**Test.** `work_that_a_failed_call_has_left_makes_no_call_for_another`, in `runtime/tests/unawaited.rs`. On a cluster, 127 of 240 such requests had got a 422 and been applied, and now none.

**Cost.** Two more objects for each call and each run of a memo. Not measured. If nothing catches the error of such work, the lock's holder fails too, as it always did for `ctx.call(…)` or a write.

**An independent check** found the wider cause, [requests that meet in a module](requests-meet-in-a-module.md). A request that waits for such a lock no longer fails, nor gets another's `now`.
The test's second request now fails by itself, and leaves a callback, which only this rule stops.
