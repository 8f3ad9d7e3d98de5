# Two copies on one machine

**How it showed.** Machines ran several storage nodes, and one of three zones had been lost and made up for. A third of the ranges
and ledgers were then on only two machines, and `hence verify` passed. Losing those two lost an eighth of the keys.

**The cause.** Placement knew nodes and zones, but not machines.

**The fix** (rule 80). `Map::machine` tells a node's machine by its IP address. If all storage is at 127.0.0.1 the cluster is a local
one, and each node counts as a machine. Founding, failovers, planned moves, repairs, drains, spares and strays all keep a new copy off
the machines that have one. A range or a ledger whose copies share a machine moves one of them, and `hence verify` fails meanwhile.

**Tests.** `copies_stay_on_three_machines_through_repairs_drains_and_spares` and the two after it in `control/src/placement/tests.rs`, the two in
`ledger/src/placement.rs`, `a_failover_chooses_again_if_its_newcomer_turns_out_to_share_a_machine`, and `verify_fails_if_two_copies_are_on_one_machine`.

**What it cost.** Availability: with storage on only two machines, ledgers no longer fail over onto them, so writes wait for a third.
That includes an existing cluster on two machines. They used to be acknowledged, and would not have outlived those two. No format changed.

An independent check made clusters with b050f8b in which ranges and ledgers shared machines, some with one machine in several zones, and started them
with this build. That [was refused](ledger-folders-refused.md) at first. Now `verify` fails, the copies move, and it passes; on two machines that takes a third.
Waiting for a third is forced: a write that is acknowledged on two machines does not outlive two. Nothing more is asked for: whenever the storage that is left
is on three machines in two zones, `Map::may_choose` finds three nodes among it.

**Several addresses.** A machine whose nodes gave different addresses still counted as several. Now a node lists its machine's interfaces, and before its roles start it marks
every node that the map has at one of those addresses with the same `machine` (rule 150). The mark is written by compare-and-swap, so nodes that start together agree.
The tests are `nodes_at_different_addresses_of_one_machine_hold_one_copy_between_them` and `a_mark_outlasts_a_restart_but_not_a_move`. It costs a field in the map,
which an older one reads as empty, and one write to the registry when such a node first starts.

| Also considered | |
|---|---|
| `/etc/machine-id` | Clones of one image share it, so a whole fleet could count as one machine, and save nothing |
| The boot's id and the network namespace | It changes at each boot, so a restart would need the registry, and a node that is down would seem to be elsewhere |

At first that held for any cluster, and those that checks make on one or two hosts, with an address for each pretended machine, no longer started. No node can tell those from real
machines with several addresses. So the marks count once the map has storage on three machines, whether up or down. Before that no placement could outlast two, as in a local cluster, and `hence status` warns.

A container with a network of its own is a machine, as a virtual machine is. From inside, it is the same as the namespaces in which the checks play machines.

An independent check moved the address that stood for a machine to another machine. The nodes that it left kept the mark, so the two counted as one, and the loss of a third could have stopped writes.
They now get a mark of their own (`an_address_that_floats_to_another_machine_does_not_make_one_of_the_two`). An address that every machine has, such as a bridge's, does no harm, as no node is at it.

**Found by** the independent reviews of b050f8b.
