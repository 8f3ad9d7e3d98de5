# A snapshot from before the founding had a ledger founded again

**Ended** by [asking an operator](../disks-without-guessing.md), which deleted the signs of a copy that are described here.

**How it showed.** etcd was restored from before the storage nodes first joined. Three nodes that had never been members founded the ledger again, empty.

**Cause.** In epoch zero every node was sure at once, and only members kept any trace of an epoch.

**Fix.** Every ledger node keeps the latest epoch (rule 71), so any that has been in the cluster refuses. A founding needs a roll call like a recovery
(rule 70): it waits while three nodes of the map, in two zones, are silent.

An independent check had three nodes with empty disks join first, and they founded it again. So each controller now notes every ledger's epoch in `epochs.json`, and
tells the ledger nodes if its map is behind that (rule 100). This also covers any restore whose latest members joined after the snapshot.

It happened once more when the controllers' disks were empty too. So a controller now makes that file before it first joins. One that the map lists, and that has
no such file, takes every ledger to have been founded (rule 132). etcd's own id would not serve instead, as a restore of keys or of images keeps it.

It came back when copies of the map replaced that file. Controllers without copies waited only if the map listed no storage node. Machines with every role are listed, and answer, though
emptied: two of them and a new one served an empty cluster. Now a cold start waits while any controller has no copy and any ledger is unfounded (rule 513).
`emptied_machines_with_every_role_do_not_found_the_ledgers_again_after_a_restore` fails without that.

Controllers that returned from copies of their folders still founded them. Two more things now make a cold start wait in the same way, and the old storage nodes then bring everything back:

- A controller's map is not in the folder that it first ran on, going by [a file's date of change](old-last-copy.md).
- Its copy of the cluster's folder has met the ledgers. Commands and nodes note that there, in `ledgers-founded`. A new ledger node with such a folder does not join an earlier map either.

The tests are in `old_copies.rs`. A controller that is moved before any ledger is founded now needs one command.

**What is left.** If the controllers return from images of whole file systems, of the same time as the registry, or those that are running are all new, and the copies of the cluster's folder are as old, every running process has just what it had in the cluster's first
minute, when it had to found the ledgers. No rule can tell the two runs apart. The first old node to join then stops the ledger, and keeps its files (rule 72), but its writes
are not brought back. `known_issue_a_ledger_is_founded_again_if_the_controllers_have_gone_back_too` shows it.

The nodes that found the ledgers are new in both runs, and nothing that runs has the address of an old one. So only something from outside could differ. Three such things were considered:

- **An operator's word for each founding.** A cluster that is set up as the guide has always said would then never serve. And the word is given before storage joins, so it would be in the images.
- **The map's age.** Machines may join in any order and at any pace, and images can be restored within a minute.
- **The backup.** It is named in the map, and so not in these images.

Nothing is erased meanwhile. The first history's tokens get `lost_history`, and its nodes keep their files (`ledgers_that_are_founded_again_refuse_the_first_ones_tokens_and_stop_for_their_nodes`).

**Tests.** `rule_71_nodes_that_were_never_members_do_not_found_a_ledger_again`, `rule_70_empty_nodes_do_not_found_a_ledger_while_three_others_are_silent`
and `rule_72_a_ledger_that_was_founded_twice_stops_when_a_first_member_joins_again`. End to end: `rule_100_empty_nodes_do_not_found_the_ledgers_again_after_a_restore`,
`rule_132_…` and `an_operator_founds_a_new_cluster_whose_controller_has_lost_its_disk`.

**Cost.** A founding waits a second for a node that has joined and does not answer. A controller writes a small file at each new epoch, on a thread of its own. `Pulse` has a new field.
An independent check emptied two of five controllers before storage joined: the ledgers waited, and `hence status` gave the command. To let the other three outvote them would
found the ledgers again after a restore, if those three are new since the snapshot, so it was not done.
A new cluster needs one command from an operator if a controller loses its disk before the ledgers are founded.
