# Requests that met at a module's lock got a 422, or lost their writes

**How it showed.** An independent check put `p-limit` 3 and 6, `async-mutex` and `dataloader` in a module's variables, and sent 480 mutations from 12 clients.
Between 258 and 439 got a 422, though each works alone. With `p-limit` 3 and work that was not awaited, 179 got a 200 and wrote nothing.

**The cause.** Calls share an engine, and a step takes all that runs in it for one call's. A call that waited for another's promise seemed to wait on nothing.
Its work then went on in the other's step, where its `ctx` threw, and the error could fail that call too. A lock that a finished call had kept stayed locked for later ones.

**The fix** (rule 252). Each pending promise knows the call that made it, as each `await` already did. A call is *entangled* if it settles another's promise or wakes another's work.
So it is if the modules' state has changed and it waits on nothing, or is a mutation and returns with a promise pending. It then runs again in an engine of its own, and the calls beside
it are evicted, as under rule 55. Any call that ends with a promise pending counts as dropped work. The same loads now give 480 answers of 200, each with its write.

**Tests.** The executor's `sharing.rs`.

**Cost.** A word in each promise. An entangled call loads an engine, and so may those beside it: in a debug build those loads took 0.6 to 1.7 s, against 0.4 with no lock.
One request's 300 callees that all took the lock took 1.4 s, and 3,000 ran out of a limit of 6 s.
The cost is also paid by a mutation that leaves a promise of its own pending and still referred to, in an app whose modules' state changes. Each such run logs a warning.

**Left.**
- A callback that is queued with no promise (`known_issue_a_callback_in_a_modules_queue_is_left_undone`). All that shows is that a `ctx` is still referred to, as it is when it lies in a
  cycle of garbage or was merely kept. To run all such calls alone would cost most apps with a recursive closure and a package's cache an engine for each mutation.
- A memo's runs are calls inside one step, so an engine of their own does not part them (`known_issue_a_memo_cannot_wait_for_a_modules_lock`). Taking them one at a time would cost a trip for each miss, and still
  fail when the caller holds the lock.
- A value that an app keeps in a module's variable, in a promise or not, is from the snapshot that it was read in. That is the app's own cache.
