# A restore went back further than it was asked to

**How it showed.** An independent check recorded when each write was acknowledged, and restored to dates of its own choosing. The tests had used
almost only those that `hence backup status` shows.

| Around the date | The oldest write that was missing, before the date |
|---|---|
| Failovers, moves, an import, a restart | 2 to 130 ms |
| The cluster was down for 40 s | The last before it stopped |
| The folder was away, and 3 s later the cluster went down for 40 s | 5.4 s: all since the folder left |

The command printed the date that it was given, and succeeded.

**The cause.** A commit has one date and one cluster time, and the cut was counted back from the next commit. But the cluster's time stands still through a downtime of over
30 s, and jumps a receipt's life later. So a cut was early by up to the downtime. By the same reasoning it could be as late around the jump; that was not run.

**The fix.** The cut is counted from both commits around the date. If the two agree within 2 s, the later counts. Otherwise the date is refused, and both commits' dates are named.
A date after the last commit of an idle cluster takes that commit's end.

**Not taken.** Counting forward alone is wrong for dates after the restart. A date in each entry would be exact, but changes the ledgers' format for a rare case.

**The tests.** `a_date_that_a_downtime_leaves_in_doubt…` from end to end, and those in `backup/src/dates.rs`.
