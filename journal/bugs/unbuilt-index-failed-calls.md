# An index's state failed calls

**How it showed.** An independent test replaced an index as the manual says. A hundred calls got a final 422.

**Cause.** The old index is closed before the new code is live, and a page that threw was the function's own error.

**Fix.** Such a call is refused, waits at its gateway, and runs again on the newest code. [The upkeep of indexes](../index-upkeep.md) has the options.

**Test.** `deploys_that_add_change_and_drop_an_index_fail_no_call` and `a_call_that_needs_an_unbuilt_index…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** A new refusal at level 2, and a new code, `index_not_built`.

**A second independent test** found that this fix held up others. One such live query froze its client's whole batch, and 300 such jobs stayed first in line and kept all other jobs waiting for 30 s.
Neither is refused now. A live query shows the error until the mark changes, and a job pauses as after any throw but never runs out of tries.
