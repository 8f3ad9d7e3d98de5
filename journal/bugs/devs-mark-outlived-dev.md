# Code from `hence dev` went on showing the text of requests that read secrets

**Found by** a reading of the manual against the code.

**How it showed.** After `hence dev` had ended, or after a restore or a rollback to its code, such requests' logs and errors were not hidden.

**The cause.** The permission was a mark on the deployed code.

**The fix.** The mark counts only while `hence dev` holds the lock of a file in the cluster's folder. To deploy again as the command ends would have missed a kill, a rollback and a backup.

**The test.** `code_that_dev_deployed_shows_a_secret_readers_text_only_while_dev_runs`.

**The cost.** Marked code opens that file at each `ctx.secret`. Executors on other machines never show the text.
