# An index of a large map could not be built

**How it showed.** An independent test had 600 messages of 100 words in one map. Every build broke the limit on a request's writes.

**Cause.** A call that failed was halved by its keys, but always took 512 fields.

**Fix.** It is then halved by its fields.

**Test.** `a_build_takes_a_map_whose_fields…` in `crates/hence/tests/end_to_end/index_builds.rs`.

**Cost.** None.
