# A function that threw after an undecided remove saved an error that rested on a guess

**How it showed.** An independent check sent a mutation that removes with `onlySeen`, and throws if the set is then empty. With each of 17 tokens that got `400 token_too_old` for the remove alone, it got a 422.

**Cause.** An undecided remove covers everything for the rest of its run, even adds that the token surely never saw. The write itself is what has the request refused, and a call that threw dropped its writes.
A caller that caught the error got a 200 in the same way.

**Fix.** A call that throws keeps its undecided writes. They are never saved. A second check found that a call which is ended for too large a read still dropped them.

**Test.** `nor_is_an_error_saved_that_follows_from_such_a_write` in `crates/executor/tests/executor/late_writes.rs`.

**Cost.** With such a token, a function that would have thrown anyway gets the 400 first.
