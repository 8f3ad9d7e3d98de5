# Deleting one lost id closed every index

**How it showed.** An independent test ran `hence storage delete` for one id while others stayed lost. It exited with 0, and no index could be built.

**Cause.** A build's listing needs every range whole.

**Fix.** The command refuses before it closes anything, unless it is given `--close-indexes`. A build that passed over lost ids would give pages that lack their records.

**Test.** `a_list_whose_id_is_lost…` in `crates/hence/tests/end_to_end/indexes.rs`.

**Cost.** The operator must choose.
