# A full cluster could not drop an index, or delete lost ids

**How it showed.** An independent test filled a cluster by a build. `hence rollback` then failed after 120 s, and so did `hence storage delete`.

**Cause.** Both first raise marks, in a record that a full cluster refused.

**Fix.** Marks are upkeep.

**Test.** `a_full_cluster_sweeps_its_indexes…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** None.
