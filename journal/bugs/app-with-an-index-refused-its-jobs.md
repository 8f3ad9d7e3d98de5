# A new app with an index refused its own jobs

**How it showed.** An independent test imported an export into a new, stopped app, in a cluster that had been restarted. It was told that the app had data.

**Cause.** A deploy writes each index's mark, which counted as data.

**Fix.** Indexes' families do not count.

**Test.** `the_last_date_leaves_an_export…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** None.
