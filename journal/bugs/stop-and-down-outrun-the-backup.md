# `backup stop` and `down` succeeded without the last writes

**Who found it.** An independent test of the backup.

**How it showed.** With the volume away for 14 s, `stop` exited 0 after 10, and a restore had none of 100 writes. After a clean `down`, a restore lacked up to 900.

**The cause.** `stop` turned its timeout into a remark, and `down` did not wait at all. The wait also counted a controller's lack of any report as a cut, so after a restart it could end one cut early.

**The fix.** `stop` waits while the backup gets further, and otherwise fails and leaves it running; `--force` does not wait. `down` stops the gateways, waits, stops the rest, and fails if the backup was held up. Two cases only get a remark, as no wait could help: `stop` of a backup that has another history, and `down` of a cluster whose ledgers or controllers do not work.

**The test.** `stop_leaves_a_backup_running_that_lacks_writes`, `down_waits_for_the_backup` and `down_fails_if_the_backup_lacks_writes…`.

**The cost.** With a backup, `down` waits for two commits, which it has the writer make at once; or for 10 s if that is held up.
