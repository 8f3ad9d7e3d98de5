# Nodes that swapped addresses could not start

**How it showed.** After a restart two storage nodes had each other's IP address. Each was refused, as the map gave its address to the other.

**The cause.** A join was refused any address that the map had for another node, even a dead one.

**The fix.** A process listens before it joins, so the other is not there. A known node now takes the address, and the other's roles get addresses in `100::/64`, which lead nowhere, until it joins too.
Controllers hold the join back while they still hear that other node. A new name is refused as before.

**Tests.** `nodes_swap_addresses_but_take_none_from_one_that_is_running`, and from end to end `a_name_follows_its_folder_to_any_address_but_never_back_to_a_replaced_one`.

**What it cost.** Nothing.

An independent check found that such an address made all the other storage at 127.0.0.1 count as one machine, so no ledger could fail over until that node was back.
It is now left out of that question: `a_local_cluster_stays_one_while_a_node_has_lost_its_address_to_another`.
