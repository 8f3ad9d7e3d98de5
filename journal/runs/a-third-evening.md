# A third evening

**The question, written before the machines were borrowed.** With the changes of [a fleet that is short of CPU](../a-fleet-short-of-cpu.md) and [stutter](../stutter.md), and more cores for stores and relays, does the fleet grow from 300 nodes to 3,000 and back under 40,000 requests/s,
through power cuts, a deploy, a leader's death and a zone's loss, with no wrong answer, no lost write, no lapse of a live gateway's lease and no call failed by the growth or the shrink?
