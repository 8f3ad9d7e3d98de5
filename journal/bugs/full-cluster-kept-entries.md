# A full cluster kept deleted records' entries, and kept deletions from a stream

**How it showed.** An independent test deleted every document in a full cluster. Their entries stayed, so it stayed full. A stream's reader got no deletion.

**Cause.** A sweep's next job and a stream's entry counted as ordinary writes, which a full cluster refuses.

**Fix.** All that a sweep writes is upkeep.

**Test.** `a_full_cluster_sweeps_its_indexes…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** A full cluster may grow by an entry for each deletion.
