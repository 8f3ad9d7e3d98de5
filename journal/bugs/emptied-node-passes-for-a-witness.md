# An emptied node passed for a witness, or for lost when it was not

**How it showed.** After a restore of the registry, a node that had been a member of a later epoch was started on an empty disk. It wrote the restored epoch
there, and restarted. It then said that it knew of no later one, and was believed, so the ledger forked and lost a write.

A review found the other side. A node that was emptied while the ledger worked stayed in doubt until the next epoch, however long that took. And
two lost machines that ran three nodes between them counted as three. In both cases a restart with one member emptied waited for an operator, though progress is promised.

**Cause.** Only the process knew that its disk had been empty, and only a new epoch ended that. The roll call counted nodes, though an epoch needs three machines.

**Fix** (rule 130). The file of a ledger's epoch says whether the disk is blank. A blank node asks the leader where it stands, and is blank no longer once
all three members have synced a reservation that was made after the first answer. The note of a node that has just joined stays for as long as the disk is blank. The roll call counts machines.

**Tests.** `rule_130_an_emptied_node_is_no_witness_after_it_has_restarted_again`, `a_node_that_was_emptied_while_the_ledger_worked_does_not_count_as_lost_for_ever`
and `a_restart_needs_no_operator_for_the_loss_of_two_machines_that_have_several_nodes`.

**Cost.** A new field in `N.epoch`. A new or emptied node sends each leader a few probes, and writes that file once more.

**Which waits are left.** A restart waits only if the nodes that are silent, emptied or old are on three machines in two zones, which is more than may be lost.
`a_restart_of_every_node_loses_nothing_whatever_has_become_of_any_two` tries every pair.
A node that joined after the snapshot, and is emptied, passes for a new one. The restored map lacks it, so that is no worse than if it had stayed off.

**An independent check** killed, stopped and emptied nodes of local clusters that were seconds old, and did the same in an upgrade from b050f8b, whose
non-members have no epoch on their disks and so begin blank. Each served again within 3 s, with every write.
