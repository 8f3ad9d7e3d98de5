# Fan-outs made a verify or a copy take a gigabyte

**How it showed.** After fifteen `appendMany`s, `hence verify` took each store from 25 MB to 975 MB.

**Cause.** An export folds the recent records into tables in memory, where each feed has its own copy of the entry.

**Fix.** If fan-outs would add more than 8 MiB, those tables go on the disk, and are removed when the export ends.

**Test.** `an_export_does_not_hold_the_rows_of_a_fan_out_in_memory`.

**Cost.** Such an export writes and syncs those rows. On a full disk it is refused until they have been folded.

**Found by** the independent reviews of b050f8b.
