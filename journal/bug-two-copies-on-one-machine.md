# Two copies on one machine

**How it showed.** Machines ran several storage nodes, and one of three zones had been lost and made up for. A third of the ranges
and ledgers were then on only two machines, and `hence verify` passed. Losing those two lost an eighth of the keys.

**The cause.** Placement knew nodes and zones, but not machines.

**The fix** (rule 80). `Map::machine` tells a node's machine by its IP address. If all storage is at 127.0.0.1 the cluster is a local
one, and each node counts as a machine. Founding, failovers, planned moves, repairs, drains, spares and strays all keep a new copy off
the machines that have one. A range or a ledger whose copies share a machine moves one of them, and `hence verify` fails meanwhile.

**Tests.** `copies_stay_on_three_machines_through_repairs_drains_and_spares` and the two after it in `control/src/placement/tests.rs`, the two in
`ledger/src/placement.rs`, and `verify_fails_if_two_copies_are_on_one_machine`.

**What it cost.** Availability: with storage on only two machines, ledgers no longer fail over onto them, so writes wait for a third.
That includes an existing cluster on two machines. They used to be acknowledged, and would not have outlived those two. No format changed.

Containers on one host that have addresses of their own cannot be told from machines.

An independent check made clusters with b050f8b in which ranges and ledgers shared machines, some with one machine in several zones, and started them
with this build. That [was refused](bug-ledger-folders-refused.md) at first. Now `verify` fails, the copies move, and it passes; on two machines that takes a third.
Waiting for a third is forced: a write that is acknowledged on two machines does not outlive two. A machine whose nodes give different addresses still counts as several.
