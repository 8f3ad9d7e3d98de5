# A restored map could free a retired mutation's name early

**Found by** an independent reading of the restore. It was not seen.

**Cause.** Controllers time a retirement by the version of the map that made it. A restored map's versions begin again, so a new retirement could share an old one's number, and its timer.

**Fix.** Restored retirements all have version 0.

**Test.** None: it needs the two numbers to meet.

**Cost.** None.
