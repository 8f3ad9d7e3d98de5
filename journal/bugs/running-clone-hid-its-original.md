# A clone that ran on hid its original from a restore

**Found by** an independent test of the backup.

**How it showed.** A clone took the backup and was left running. A restore gave its 100 payments and none of the original's 7, in silence.

**Cause.** [The note of another history](restore-chooses-the-clone.md) counted only if it was newer than the backup's end, which the clone moved on every second.

**Fix.** Any such note makes a restore ask for `--at`. Which history ran last says nothing of which is wanted.

**Test.** `a_restore_does_not_choose_for_a_clone_that_has_outlived_its_original`.

**Cost.** A harmless clone that once saw the backup has the same effect, until `fork/` is removed.
