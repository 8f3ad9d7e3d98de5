# Reading a constant was refused

**Found by** an independent test of the fixed top level.

**How it showed.** `_.isEmpty` of a top-level `Set`, `format` of a top-level moment, and `searchParams` of a top-level `URL` got a 422.

**The cause.** The first attempt to write failed the call, even if it changed nothing. A `URL` fills two private fields on first use, and that was laid to the app.

**The fix.** A write is refused only if the thing differs when the code next waits. Those two functions of `URL` are on the list. See [the decision](../judging-the-top-level.md).

**Tests.** `a_write_that_leaves_nothing_changed_is_no_change` in `crates/runtime/tests/ids.rs`.

**What it cost.** Such a write copies the state of its object twice.
