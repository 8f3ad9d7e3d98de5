# A mutation that returned a lazy promise got a 200 and saved nothing

**How it showed.** By reading the short cuts. Some packages return a subclass of `Promise` that is fulfilled from the start, and does its work in its own `then`.
A function or a memo that returned one, and was not `async`, answered `null` and never did that work. `Promise.all` gave `undefined` for one.
And `Promise.all` of values that were ready was fulfilled a turn earlier than the language says, which changed the order of callbacks.

**The cause.** Both took any promise's inner state for its value.

**The fix.** What a function returns goes through `Promise.resolve`. The short cut in `Promise.all` takes only plain promises, and always takes its turn, so its
separate path for values that are ready is gone.

**Tests.** `a_lazy_promise_is_asked_for_its_value` and `promise_all_takes_a_turn…`, in `runtime/tests/short_cuts.rs`.

**Cost.** In a debug build, three reads that hit under `Promise.all` went from 1.6 to 2.0 µs, and Murmurline's warm `timeline` from 16.6 to 17.2.

**An independent check** compared about 8,000 uses of frozen values, memos' results and thenables with Node. It found that the short cut also passed over an app's own `Promise.resolve`, `then` or
iterator of arrays. It now looks at those first (`promise_all_uses_the_built_ins_that_an_app_has_replaced`), for four lookups a call.
Three smaller differences from Node that it found are mended, with tests in `runtime/tests/language.rs`: `Promise.all.length` was 0, a frozen array of one element could not be sorted, and
`Error.captureStackTrace` did not throw for a frozen object.
