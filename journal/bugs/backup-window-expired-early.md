# A downtime, or a fast clock, expired fresh moments of the backup

**Found by** independent tests of the backup. Dates that were 30 s old were refused, and their files removed.

**Cause.** `--keep-s` was counted in cluster time, which makes up a downtime, or follows a fast clock, in one jump.

**Fix.** Each commit has the sum of the cluster time that its writer did not see pass (`format/clocks.rs`), which the window leaves out. Between two writers the dates stand in for the monotonic clock.

**Test.** `a_fast_clock_neither_shortens_a_backup_nor_hides_its_dates`.

**Cost.** Old data stays in a backup for longer, by each long downtime. Commits have an optional field `clocks`.
