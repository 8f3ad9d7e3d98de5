# A `Map`, a `Set` or a promise was stored as `{}`

**How it showed.** A `Map`, a `Set` or a read that was not awaited, anywhere in a value, was stored as `{}`, with a 200.
An independent review of b050f8b found it.

**The cause.** Values are encoded as by `JSON.stringify`, which lists an object's own properties, and these have none.

**The fix.** Every write, and `ctx.call` for its argument, throws a `TypeError` that names the kind, at any depth and through proxies.
So it does for errors, regular expressions, buffers, iterators and objects with only private fields.
An object with a `toJSON` is still stored as that says. An independent check stored a `{}` that a callee or a memo had
returned, so their results and a memo's argument are now refused too. A result for a client is still exactly what `JSON.stringify` makes.

**Test.** The two `what_json_would_empty_...` in `runtime/tests/values.rs`, and `executor/tests/executor/results.rs`.

**Cost.** An app that stored such a value now gets a 422. Plain objects and arrays take no new step.

**A later check** found that this failed ordinary apps, and only when something else had gone wrong: a callee or a memo that returned what `Promise.allSettled` or zod's `safeParse` gave made
the request a 422. An error in such a result is now written as its `message` and its own fields, so it is neither refused nor emptied (`a_result_may_hold_an_error`). Writes and arguments still refuse one.

An independent test attacked that last fix on real processes.
