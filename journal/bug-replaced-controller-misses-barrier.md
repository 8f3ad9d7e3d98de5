# A replaced controller counted twice

**How it showed.** Two controllers of three and a gateway were cut off, and one of the two was replaced under its name. A barrier got its 200, and the far gateway went on showing what it had hidden.

**The cause.** The replacement kept the id, and the council was named by ids. So the old process and the new were one member of two majorities that did not meet.

**The fix** (rule 82). A controller that comes to a new address with a new folder first loses that role, and gets it back by a second change of the council, with the usual wait.
The first step is taken only while most of the others are up. One that brings its own folder has merely restarted, and moves at once, as when every container gets a new address.
A copy of the folder's files, which is told by its inode, counts as a new folder.
The council's name now has the addresses in it, so that no grant from before a move counts after it.

**Tests.** `a_controller_is_not_replaced_while_it_could_be_in_another_majority` and `a_controller_that_brings_its_own_folder_moves_at_once`; for a copy, the end of
`a_name_follows_its_folder_to_any_address_but_never_back_to_a_replaced_one`.

**What it cost.** Such a replacement takes a lease or two longer, and gateways renew their leases at each step. With most controllers and their disks gone, it waits until an operator gives
`--take-over`: nothing in the cluster can tell that from a partition.

An independent check found that a folder which had been replaced at its own address still counted as the controller's own, and moved at once. Rule 107 ends that:
see [the replaced node](bug-replaced-node-returns.md).

**Still open.** A controller's clone, made from a block image or given its IP address, counts as that controller while a partition hides the original.
`known_issue_a_clone_of_a_running_controller_counts_in_a_second_majority` shows it. To the near side, an image that starts while other controllers are silent
is exactly a controller that has restarted while those are lost, and there it must go on. Making it wait for the others would break the promise of progress, and making leases
depend on etcd would stop requests whenever that is down. An empty disk at the same address could be made to wait, but then two wiped controllers of three would need an operator.
