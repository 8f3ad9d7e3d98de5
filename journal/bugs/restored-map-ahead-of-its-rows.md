# A restored map claimed work that its rows lacked

**Found by** an independent test of operators' commands.

**How it showed.** After a restore at a date just before an import, a page had one of the import's four records. After a restore just before the end of a conversion of old expiries, 988 keys outlived their date.

**The cause.** A backup dates each map from the earliest time at which it may have been used, so a cut's map can be ahead of its rows. The restore allowed for that in imports and deletions, but not in an index's closing or that conversion.

**The fix.** A restored app forgets every claim that work on its rows is finished. Both kinds of work can be repeated.

**Tests.** `a_restored_app_forgets_that_its_indexes_are_closed_and_its_expiries_converted`. The windows are tens of milliseconds wide, and only the outside cases search for them.

**What it cost.** After a restore, the first calls to an app with jobs wait for one scan of those.
