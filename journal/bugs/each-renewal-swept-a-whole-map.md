# Each renewal swept a whole map

**How it showed.** An independent test renewed a map of 10,000 fields 100 times a second. After 35 s its sweeps took every core.

**Cause.** Each date had a sweep of the whole key.

**Fix.** Renewals share their sweeps, so the map is swept once in 8 s.

**Test.** `a_key_has_few_waiting_sweeps…` and `a_map_that_begins_a_new_life…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** That pass is still made, as the map may have begun a new life.
