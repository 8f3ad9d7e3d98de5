# `storage recover` took a clone's backup

**Who found it.** An independent test of the backup.

**How it showed.** Given a staging copy's backup, it reported every write repaired, and the original then served staging's values.

**The cause.** It compared only the logs' ends, which say nothing once receipts have expired.

**The fix.** It makes the writer's check of cold starts too (rule 832).

**The test.** `lost_keys_are_not_repaired_from_a_clones_backup`.

**The cost.** None.
