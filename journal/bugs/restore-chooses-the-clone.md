# A restore gave a clone's history in silence

**Who found it.** An independent test of the backup.

**How it showed.** A clone started first and took the backup. The original then ran with none, and a restore gave the clone's 100 payments and none of its 7.

**The cause.** Nothing tells a clone from a reboot, and the cluster that came second left no mark.

**The fix.** It now leaves the date at which it last ran, in `fork/`. If that is after the backup's end, a restore refuses to choose, and needs `--at`. The original is still not backed up until its operator heeds `hence status`. Taking every new inode for a copy was turned down: it misses real clones, and ends the backup of a folder that is put back.

**The test.** `a_restore_does_not_choose_for_a_clone_that_has_taken_the_backup`. Two older tests now leave `fork/` out when they compare files, and one gives `--at`.

**The cost.** After a roll-back of every disk, a restore needs `--at` too.
