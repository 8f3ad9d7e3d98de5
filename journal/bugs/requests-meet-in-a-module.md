# Requests that met at a module's lock got a 422, or lost their writes

**How it showed.** An independent check put `p-limit` 3 and 6, `async-mutex` and `dataloader` in a module's variables, and sent 480 mutations from 12 clients.
Between 258 and 439 got a 422, though each works alone. With `p-limit` 3 and work that was not awaited, 179 got a 200 and wrote nothing.

**The cause.** Calls share an engine, and a step takes all that runs in it for one call's. A call that waited for another's promise seemed to wait on nothing.
Its work then went on in the other's step, where its `ctx` threw, and the error could fail that call too. A lock that a finished call had kept stayed locked for later ones.

**The fix** (rule 252). Each pending promise knows the call that made it, as each `await` already did. A call is *entangled* if it settles another's promise or wakes another's work.
So it is if it waits on nothing, or is a mutation and returns, with a pending promise that is still in use. It then runs again in an engine of its own, and the calls beside
it are evicted, as under rule 55. The same loads now give 480 answers of 200, each with its write.

**Tests.** The executor's `sharing.rs`.

**Cost.** A word in each promise. An entangled call loads an engine, and so may those beside it: in a debug build those loads took 0.6 to 1.7 s, against 0.4 with no lock.
One request's 300 callees that all took the lock took 1.4 s, and 3,000 ran out of a limit of 6 s.
The cost is also paid by a mutation that leaves a promise of its own pending and still in use, as by racing a module's that never settles. Each such run logs a warning.

Two forms were fixed later: [a callback with no promise](callback-in-a-modules-queue.md), and [a memo at a lock](memo-waits-for-a-modules-lock.md).

**Left.** A value that an app keeps in a module's variable, in a promise or not, is from the snapshot that it was read in. That is the app's own cache.

**An independent check** sent 96 mutations each through 19 ordinary patterns (shared and lazy promises, zod, memos, fan-outs, limiters made inside the function) and 11 that meet. No write was doubled, and no
run was endless. It found the missed form and the false alarms that [rule 253](callback-in-a-modules-queue.md) mends. Murmurline under `hence bench` passes.
