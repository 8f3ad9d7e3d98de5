# A late module was refused for setting itself up

**Found by** an independent test of the fixed top level.

**How it showed.** `await import("uuid")` got a 422, and so did lodash-es and yup.

**The cause.** The declared functions of a module are made before the seal, and a loading module could write only to its variables and to what was not sealed.

**The fix.** Those functions and their prototypes count as late, so a load may change them. See [the decision](../judging-the-top-level.md).

**Tests.** `a_late_module_may_set_itself_up` in `crates/runtime/tests/ids.rs`. `scripts/survey-packages` now runs every sample from a late module too.

**What it cost.** Nothing.
