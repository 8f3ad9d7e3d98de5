# The evening on 500 machines, again

**The question, written before the machines were borrowed.** [The first run](a-thousand-machines.md) collapsed ten seconds into its growth. Since then [relays' moves cost little, brokers have their own thread, and new gateways take turns](../moves-by-tags.md)
to pass `/health`. Those changes were tried on one machine, which cannot hold 3,000 loaded nodes or lose a host. With them, and with twice the stores and half as many relays again, does the same load survive the growth from 300 nodes to 3,000,
power cuts, a deploy, a leader's death, the loss of a zone and the shrink? It passes with no wrong answer, no lost write, no lapse of a live gateway's lease, and no call failed by the growth or the shrink.
