# The last date spoiled an export

**How it showed.** An independent test gave an indexed key the last date that there is. An import refused the app's export.

**Cause.** Its sweep was due 30 s after that, which is no job's date.

**Fix.** A sweep is never due after the last date. Those that 424dc34a has stored are accepted.

**Test.** `the_last_date_leaves_an_export…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** None.
