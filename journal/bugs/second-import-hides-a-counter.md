# A second import hid a changed counter

**Found by** an independent test of the fixed top level.

**How it showed.** A call imported a module, took `++count` from it, and imported another. Every call got the same id and a 200.

**The cause.** The end of each late module took the present value of every late variable for its settled one.

**The fix.** A late variable is judged at its write, like any other, and nothing is settled twice. See [the decision](../judging-the-top-level.md).

**Tests.** `no_later_import_hides_a_change` in `crates/runtime/tests/ids.rs`.

**What it cost.** Nothing.
