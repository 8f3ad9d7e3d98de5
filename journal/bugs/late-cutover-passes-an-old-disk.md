# An added ledger went on from an old disk

**Found by** an independent test of growth. A cutover went unrecorded for seven seconds, and the power failed. Two of the added ledger's disks were empty and the third was old. It went on, without 15 of 40 writes.

**Cause.** A frontier below the cutover says nothing of an added ledger. The earlier ledgers give the start of their present epochs as the cutover, and after a restart that is above every frontier.

**Fix** (rule 746). If a frontier is past its disks at all, the ledger goes on unaided only from two members' disks.

**What is left.** Two old copies still pass, as does one on an operator's word. To refuse them, the earlier ledgers' members would have to keep the first cutover on their disks, and hand it to their successors.

**Test.** `a_cutover_from_after_a_restart_does_not_vouch_for_an_added_ledgers_last_disk`.

**Cost.** If a ledger stops just as it is added, and loses two disks, it needs `hence ledger recover`.
