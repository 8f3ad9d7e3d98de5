# `hence down` of a broken cluster exited 0 with the backup behind

**Found by** an independent test of the backup.

**How it showed.** With one of three storage nodes dead, a restore after `down` had 168 of 225 payments.

**Cause.** The command [failed only on evidence](down-hid-a-lagging-backup.md) that the backup lacked something. Dead ledgers and controllers give none.

**Fix.** It succeeds only on evidence that it lacks nothing: a live member of each ledger reports no entry past the end that is read from the backup itself. A cluster of which nothing runs is still not checked, as there is nothing to stop.

**Test.** `down_fails_if_nothing_shows_that_the_backup_has_every_write`.

**Cost.** With no controller, `down` fails even if the backup is whole. It stops the cluster all the same.
