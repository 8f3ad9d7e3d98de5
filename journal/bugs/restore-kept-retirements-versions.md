# A restored map could free a retired mutation's name early

**Found by** an independent reading of the restore. It was not seen.

**Cause.** Controllers time a retirement by the version of the map that made it. A restored map's versions begin again, so a new retirement could share an old one's number, and its timer.

**Fix.** Restored retirements all have version 0.

**Test.** `a_restored_retirement_shares_its_version_with_no_later_one`.

**Cost.** None.
