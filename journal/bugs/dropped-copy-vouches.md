# A newcomer that had dropped its copy vouched for an empty log

**How it showed.** A move was recorded as the registry stopped. The newcomer restarted, and dropped its copy on the old leader's word. When the two other members
lost their disks, the ledger went on from nothing.

**Cause.** The leader released other nodes' copies in the middle of a move, and a dropped copy left the disk's id as it was.

**Fix.** A leader releases nobody while it is handing over. A node that drops a copy takes a new id for that ledger (rule 71), as a leader may not know of a proposal.

**Test.** `a_newcomer_that_has_dropped_its_copy_does_not_vouch_for_an_empty_log`.

**Cost.** One sync of the label when a copy is dropped.

**Found by** the independent reviews of b050f8b.
