# Old disks of a ledger that is being added can pass (open)

**How it showed.** An independent reading of the code found it. It has not been reproduced on real processes, and takes all three of that ledger's disks, lost or old, during the growth.

**Cause.** Until a growth's cutover is in the map, no frontier counts against an added ledger's disks. But it takes writes as soon as one earlier ledger counts it.

**What failed.** The starts of the earlier ledgers' epochs that count the added one were tried as the bound. The tests passed, but it is wrong: a leader proposes that start, and goes on closing times
under the old counts until it hears the map. So a sound ledger could have been called lost. Only the earlier leaders know the true bound, and they would have to report it before the added ledger takes a write.

**Test.** `known_issue_an_added_ledger_has_no_ceiling_until_the_cutover_is_recorded`.
