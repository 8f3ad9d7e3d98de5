# A busy record's sweeps never caught up

**How it showed.** An independent test paused jobs for 20 s under 500 puts a second to one record. No sweep ended until the writes did.

**Cause.** Each put's sweep removed the same 64 lines, and began a chain of its own.

**Fix.** A write's own sweep that finds a backlog removes nothing, and asks for the key's shared sweep of the next second.

**Test.** `the_sweeps_of_a_busy_record…` in `crates/runtime/tests/indexes.rs`.

**Cost.** A record with 64 entries or more is swept one to two seconds later.
