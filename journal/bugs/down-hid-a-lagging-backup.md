# `hence down` exited 0 with the backup behind

**Found by** a reading of [the fix to `down`](stop-and-down-outrun-the-backup.md).

**Cause.** If the frontier had stalled, a backup that lacked writes got only a notice, however far behind it was.

**Fix.** The command also fails if a ledger has reported a record past the backup's end. If no controller answers, nothing shows that, and the notice stays.

**Test.** `down_fails_if_the_backup_lacks_writes_from_before_the_ledgers_stopped`.

**Cost.** `hence down` fails in one more case.
