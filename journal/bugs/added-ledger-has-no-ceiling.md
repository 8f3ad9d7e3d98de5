# Old disks of a ledger that is being added could pass

**How it showed.** An independent reading of the code found it. It has not been reproduced on real processes, and takes all three of that ledger's disks, lost or old, during the growth.

**Cause.** Until a growth's cutover is in the map, no frontier counts against an added ledger's disks. But it takes writes as soon as one earlier ledger counts it.

**What failed.** The starts of the earlier ledgers' epochs that count the added one were tried as the bound. The tests passed, but it is wrong: a leader proposes that start, and goes on closing times
under the old counts until it hears the map. So a sound ledger could have been called lost. Only the earlier leaders know the true bound, and they would have to report it before the added ledger takes a write.

**Fix.** If all its members have stopped in that window, the ledger waits until the cutover is recorded, which needs only the earlier ledgers and the registry. An offline export, which cannot wait, counts every frontier against it.

**Test.** `an_added_ledger_goes_on_from_its_disks_only_once_the_cutover…`.

**Cost.** Such a ledger restarts after the earlier ones instead of beside them. An offline export from that window may report a sound ledger's end as lost.
