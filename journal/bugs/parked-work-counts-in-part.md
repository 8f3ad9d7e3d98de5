# Work that was parked for ever counted in part

**How it showed.** Work that was not awaited took 5 from one balance, and waited for a lock that a failed step had never given back. The answer
was 200, and the 5 were gone.

**The cause.** Only reads and calls counted as unfinished work.

**The fix** (rule 18). The engine counts each `await` and `then` that begins to wait for a promise, and takes it off when that settles. A mutation
whose count is above zero, when it has nothing left to wait for, fails. Counting `async` functions alone would miss chains of `then`, and compiled packages.
A reaction that only passes a value to another promise is not work, so a bare promise may still lose a race, and nor is a `catch`.
Queries and memos write nothing, and are left alone.

**Tests.** `work_that_can_never_go_on_fails_the_call`, in `runtime/tests/unawaited.rs`. The two after it have what must still pass.

**The cost.** A mutation that leaves a harmless `then` on a promise that never settles is now a 422. Each wait costs a few instructions, not measured.

A callback that a program keeps in a list of its own, and never calls, is only data to the engine.

**An independent check** found that a call which settled a promise in a module's variable took other calls' waits off its own count, and so hid its parked work.
Each wait now names its call (`settling_a_promise_that_others_wait_for_hides_no_parked_work`). That takes 8 more bytes.

**Found by** the independent reviews of b050f8b.
