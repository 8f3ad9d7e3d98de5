# `restore --at` chose a wrong moment

**Found by** independent tests of the backup, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| After a clock had been fast, a date gave 44 of 220 payments, or was refused | A bisection on dates that were out of order | Commits list the jumps, and each stretch between them is searched. Two matches need `--occurrence` |
| Just after a failover, 57 ms of payments were missing | Cluster time was taken to run evenly, but a new leader's lead wears off | Near a change of epoch, the cut allows for that |
| The same command, run again, was refused as another date | A quiet date's cut depended on later writes | It is always the end of the commit before |

**Tests.** `a_fast_clock_neither_shortens_a_backup_nor_hides_its_dates`, `a_cut_allows_for_a_new_leaders_lead_that_has_partly_worn_off` and `a_quiet_date_keeps_its_cut`.

**Cost.** Near a failover a cut may be some 60 ms late. Jumps in what an earlier release wrote are not listed.
