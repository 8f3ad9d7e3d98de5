# A replaced controller counted twice

**How it showed.** Two controllers of three and a gateway were cut off, and one of the two was replaced under its name. A barrier got its 200, and the far gateway went on showing what it had hidden.

**The cause.** The replacement kept the id, and the council was named by ids. So the old process and the new were one member of two majorities that did not meet.

**The fix** (rule 82). A controller that comes to a new address with a new folder first loses that role, and gets it back by a second change of the council, with the usual wait.
The first step is taken only while most of the others are up. One that brings its own folder keeps its seat, as when every container gets a new address.
A copy of the folder's files, which is told by its inode, counts as a new folder.
The council's name now has the addresses in it, so that no grant from before a move counts after it.

**Tests.** `a_controller_is_not_replaced_while_it_could_be_in_another_majority` and `a_controller_that_brings_its_own_folder_moves_at_once`; for a copy, the end of
`a_name_follows_its_folder_to_any_address_but_never_back_to_a_replaced_one`.

**What it cost.** Such a replacement takes a lease or two longer, and gateways renew their leases at each step. With most controllers and their disks gone, it waits until an operator gives
`--take-over`: nothing in the cluster can tell that from a partition.

An independent check found that a folder which had been replaced at its own address still counted as the controller's own, and moved at once. Rule 107 ends that:
see [the replaced node](replaced-node-returns.md).

**A clone at another address** was made from a block image, so it passed for the controller's own folder, and counted at once while a partition hid the original.
Such a controller is now marked `has_moved` in the map (rule 151). It grants and clears nothing, and does not count towards changing the council, until so many others have known of
the move for a lease that the rest are no majority with the original. Others that have moved count for that, so all may move at once. The tests are
`a_clone_of_a_running_controller_at_another_address_counts_in_no_second_majority` and `controllers_that_all_move_at_once_grant_leases_again`.
It costs a field in the map, and a lease and a quarter in which a controller that has moved does not count. If one moves while two of five, or one of three, are down, requests stop until
one of those is back or it is given `--take-over`. `hence status` says so.

A later review added a fourth controller in a partition, and then such a clone. Two of the old three and three of the new four were both majorities, as the wait looked only at the present council.
A majority that leaves the clone out must now know of the move, which also covers the council before (`a_clone_counts_in_no_second_majority_just_after_the_council_has_grown`).
That asks for one member more in a council of four or six, and no more in one of three or five.

**Still open.** A process that is given the IP address of a running controller counts as that controller while a partition hides the original:
`known_issue_a_clone_of_a_running_controller_at_its_address_counts_in_a_second_majority`. To the near side it is exactly a controller that has restarted while others are lost, and there it must go on.
Making leases depend on etcd would stop requests whenever that is down. Two clones at new addresses can also vouch for each other. Counting only controllers that have not moved would end that,
but then a cluster in which every address changes would need an operator whenever one machine is missing.

**Found by** the independent reviews of b050f8b.
