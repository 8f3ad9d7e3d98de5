# Going back from a release by a backup dropped every app's keys

**Found by** an independent test of operators' commands.

**How it showed.** A cluster was upgraded and finalised with its backup running. The old program then restored a date before the upgrade, exited 0, and said that every key "stays revoked".

**The cause.** A restore looks for later revocations in the backup's later maps. It cannot read a map of the next level, and after any error it leaves the keys out.

**The fix.** It reads just the keys and the namespace from those maps, in a form that no level may change.

That helps from this release on. 424dc34a cannot be mended, and this release cannot write a map that it would read the keys of but refuse to restore. So the changelog has the operator move the backup before finalising.

**Tests.** `the_keys_are_read_from_a_map_of_the_next_level`.

**What it cost.** Those three fields of the map are frozen.
