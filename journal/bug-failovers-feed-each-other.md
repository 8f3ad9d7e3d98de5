# Failovers feed each other

**Open. No fix has been tried, and there is no test yet.**

**How it showed.** Once, at 6c0843e, in `hence-check run --rooms 2 --seed 761830 --share 1/5`, with the whole cluster on two cores of a busy machine and its disks in memory.
After "add and drain storage" and then "wipe two disks", each of four ledgers failed over about ten times. Writes waited 38 s, `hence verify` passed after 40 s against
a limit of 30, and `hence status` called one node's ledger stuck. Nothing was lost, and no answer was wrong.

**What the logs show.** Nearly every seal says that a member is silent. The suspect is often a node that has just become a member, and the timeout doubles again and again.
One seal says that attempts do not reach the leader, which is [a new reason](bug-large-packets-dropped.md).

**The cause** is not traced. Members may be starved by the copies that each failover begins. b050f8b failed over for 10 s in a similar way, also on two cores, but
it is not known whether the fixes since have made it worse. Run that share on both, and look first at what the stuck ledger's thread is doing.
