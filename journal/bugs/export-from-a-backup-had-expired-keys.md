# An export from a backup had keys that had expired

**Found by** a newcomer's reading of the manual, and then an independent test.

**How it showed.** An export at a date five seconds after a login code's had that code.

**The cause.** Dates were judged at the cut. For a date at which nothing was being written, the cut is the end of the last commit before it.

**The fix.** They are judged at the cluster's time at that date, which the next commit records. The date itself is not used, as the clocks may have been ahead of cluster time, and live keys would then be left out.

**Tests.** `a_key_that_expired_while_nothing_was_written_is_left_out_of_a_backups_export`.

**What it cost.** One more object is read.
