# The sweep of a long text always failed

**How it showed.** An independent test edited an article of 500 KB and deleted a note in one request. The sweep ran out of CPU time in every try, so both kept their old entries.

**Cause.** It ran the index's function once for each of a record's lines, and was never divided.

**Fix.** It runs the function once for each record, and a sweep that fails is replaced by smaller ones.

**Test.** `a_sweep_that_breaks_a_limit_is_divided…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** None for a sweep that succeeds.
