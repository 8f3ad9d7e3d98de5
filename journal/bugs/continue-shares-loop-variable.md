# `continue` shared a loop's variable with the next turn

**How it showed.** In `for (let i = 0; ...)`, a callback made in a turn that ended with `continue` ran with a later `i`. Paying `[500,
7, 9]` saved `[0, 14, 9]`, with a 200.

**The cause.** QuickJS's `continue` jumped past the place where the loop gives closures their own copy of its variables.

**The fix.** In `runtime/engine/edits.rs`: it jumps to just before that place.

**Test.** `a_turn_of_a_loop_that_continues_has_its_own_variables`, in `runtime/tests/language.rs`.

**Cost.** Not measured. No format or message changed.

**Found by** the independent reviews of b050f8b.
