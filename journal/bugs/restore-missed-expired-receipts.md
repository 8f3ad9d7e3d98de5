# A restore failed for receipts that it did not need

**Found by** an independent storm of operators' commands, once. Its output was not kept, so this cause is inferred from a test that fails in the same way.

**How it showed.** A restore from a running backup with a short window said that a file of receipts was missing.

**Cause.** Receipts are sent last. If the writer had let some expire since the plan was made, the restore opened the backup again, but still read the receipts from before the log, and searched from its old first commit.

**Fix.** It goes by the newest state of the backup for both.

**Test.** `a_restore_does_without_receipts_that_have_expired_since_it_began`.

**Cost.** None.
