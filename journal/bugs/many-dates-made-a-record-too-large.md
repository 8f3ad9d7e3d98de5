# Many dates made a record too large to send

**How it showed.** An independent test gave 345,000 indexed keys a date each in one call. Every try got a 503.

**Cause.** Each distinct date added a job, after the limits had been checked.

**Fix.** A request with over 1,000 dates has one job for 25 keys, which reads their dates and schedules the rest.

**Test.** `a_key_has_few_waiting_sweeps…` in `crates/hence/tests/end_to_end/index_upkeep.rs`.

**Cost.** It is as before until an upgrade is finalised.
