# Receipts kept erased data in the backup

**Found by** an independent test of the operator's commands.

**How it showed.** With a window of 5 s, an erased value, a deleted secret and a dozen images were still there a minute later.

**Cause.** Receipts were read from the log's entries, and every kind of object expired at one time. So nothing went within a receipt's life.

**Fix.** Log that is needed only for its receipts is rewritten as those, and then goes with the images, maps and code of its time. A restore or an audit that misses such a file goes on from the newer catalog. What a mutation returned is in its receipt, and stays as long.

**Test.** `erased_data_leaves_the_backup_before_its_receipts_do`, and the simulation's check of every cut's receipts.

**Cost.** None by default. If receipts outlive the window, the writer reads the log once more, for at most a quarter of its time, and erased data stays longer if that falls behind. An earlier release cannot restore such a backup.
