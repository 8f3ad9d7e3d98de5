# An added ledger went on from an old disk

**Found by** an independent test of growth. A cutover went unrecorded for seven seconds, and the power failed. Two of the added ledger's disks were empty and the third was old. It went on, without 15 of 40 writes.

**Cause.** A frontier below the cutover says nothing of an added ledger. The earlier ledgers give the start of their present epochs as the cutover, and after a restart that is above every frontier.

**What failed.** At first the ledger only refused to go on unaided from one disk that a frontier had passed. Two old copies still passed, as did one on an operator's word.

**Fix** (rule 746). As a member of a founding ledger takes up new counts, it syncs its reservation with them. No follower passes that **threshold** without following the added ledgers. The next epoch records the lowest that any member has,
and only a later epoch can report a later cutover. So a frontier above the threshold shows old disks, as for any ledger. The first rule is gone.

**Not taken.** An added ledger could save nothing until the cutover is recorded. Its keys would then wait for as long as the registry is down.

**Test.** `a_cutover_from_after_a_restart_does_not_vouch_for_an_added_ledgers_old_disks`, with one, two and three old disks.

**Cost.** The map has up to one more time for each founding ledger and recent growth. No sync is added.
