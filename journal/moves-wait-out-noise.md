# A move for load waits five minutes

**The problem.** On 21 virtual stores with no fault, placement copied about 220 GB in ten minutes, as much as the cluster held. It moved a range whenever that
lowered a store's utilization by a tenth. Utilization comes from 20 s of readings, and a busy host took more than a tenth of a machine's time for about that long.

**The choice.** One measure has no noise: a store's part of all keys, against its part of all disk space. A move that evens that out begins at once, so new stores and
spares fill as quickly as before. Any other move needs its store to have been worth relieving in every round for five minutes.

| Not built | Why |
|---|---|
| Smoothing over minutes | A spare would come minutes late, and a store that has just started would have no estimate |
| A wider margin | Hosts took up to a quarter of a machine's time. A margin above that would ignore a machine that is a third slower for good |

**The cost.** A slow store, or one with a hot key, keeps its other ranges for five minutes longer, and the wait begins again under a new leading controller. Its reads can go to the other replicas meanwhile.

**The test.** `no_range_moves_while_stores_take_turns_at_being_slow`.
