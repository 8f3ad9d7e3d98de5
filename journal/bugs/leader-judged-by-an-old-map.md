# A node that had missed an import led by its old map

**Found by** an independent test of imports. A node that heard no controller joined a ledger, and came to lead it. It saved guarded calls from before an import, which undid that. A changed guard admitted two claims likewise.

**Cause.** An import or a deploy waits only for the members of its time. A node learns an epoch from its peers too, and led it with whatever map it had.

**Fix** (rule 543). A leader judges no attempt until a map of its own has had its epoch. That map has all that was done before the node became a member.
A node whose map lacks its epoch counts as cut off, even if a stale controller answers it. So it is replaced as a leader, and is not made one (`a_leader_that_gets_pulses_but_no_map_is_replaced`).

**Test.** `a_leader_saves_nothing_until_its_own_map_has_its_epoch`.

**Cost.** After a failover or a move, writes wait for the leader's map. If it hears no controller, they wait the three seconds until it is replaced.
