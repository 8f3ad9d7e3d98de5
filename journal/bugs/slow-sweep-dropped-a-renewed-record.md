# A slow sweep dropped a renewed record

**How it showed.** An independent test renewed a document just before its date. A sweep had meanwhile removed its entries, so it was in no page for good.

**Cause.** Only a request was told to read as a sweep does. One that moves to the slow lane is a call there, and took the key for expired.

**Fix.** A call of a sweep or a build is told too.

**Test.** `a_sweep_in_the_slow_lane_keeps…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** None.

That test passed with this fix alone. Since [a late renewal runs again](../late-dates.md), it can no longer set its race up at level 2.
