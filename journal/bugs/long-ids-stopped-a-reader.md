# Long ids stopped a stream's reader

**Found by** an independent test of the clients.

**How it showed.** With ids of 900 bytes, `hence changes` handed over 5,000 records and failed with 413, again after each restart. No release had this bug.

**Cause.** A batch had been [freed of a result's limit](large-value-stopped-a-stream.md), but its reader sends the members back in one body.

**Fix.** A read also refuses a batch whose members would not fit, and readers then ask for fewer.

**Test.** `a_batch_of_long_ids…` in `crates/hence/tests/end_to_end/changes.rs`.

**Cost.** None for batches of short ids.
