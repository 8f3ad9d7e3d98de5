# Renewals of an indexed key filled the disks

**How it showed.** An independent test renewed 100 keys 300,000 times. Each renewal left a job for 30 days, and all writes got 507.

**Cause.** Each date had a sweep of its own.

**Fix.** Sweeps are named by their key and a rounded time, so renewals put the same job. [The upkeep of indexes](../index-upkeep.md) has the design.

**Test.** `a_key_has_few_waiting_sweeps…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** A job for each dated key, and up to two runs for a date. A request that dates an indexed key runs again if it takes over 15 s to save.
