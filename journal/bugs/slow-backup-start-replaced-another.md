# A slow `hence backup start` stopped a backup that was started meanwhile

**Found by** an independent test of operators' commands.

**How it showed.** While one command was checking a bucket, others stopped that backup and started one in a folder. The first then put the bucket back. All exited 0, and the folder's backup had half of the orders for good.

**The cause.** The command checked which backup was running before its slow part, and the edit replaced whichever ran by then. By reading, a slow `stop` did the same.

**The fix.** The controllers refuse to replace a backup with one elsewhere, and a stop names the backup that it is for.

**Tests.** `a_late_start_or_stop_of_one_backup_leaves_another_running`.

**What it cost.** A new message at level 2. Until an upgrade is finalised, a stop still ends whichever backup runs.
