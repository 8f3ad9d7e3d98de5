# A restored registry revived the log of a member that had been off

**How it showed.** Since the snapshot, one member had been switched off and two had had their disks replaced. After the restore the ledger went on from the
first one's log.

**Cause, fix and cost** are those of [the empty log](restored-registry-empties-ledger.md). Members with new disks cannot speak for what happened
before, so they count as silent in the roll call.

**Test.** `rule_70_two_empty_disks_wait_for_the_nodes_that_know_better`.

**Found by** the independent reviews of b050f8b.
