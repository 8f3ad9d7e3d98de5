# An evening on a thousand machines

**The question, written before the machines were borrowed.** Serving nodes are now [guests](../guests.md). The simulation grows them from 300 to 3,000 in a minute, and one
machine can run a few hundred. Neither has a kernel and a network path for every few nodes, or can lose a whole machine. So: do 2,700 new nodes on about 900 separate machines
join in a minute under checked load, and leave in a minute, with no lapse of a live gateway's lease and no failed call? And are all answers right through power cuts, a deploy, a
ledger's failover and the loss of a zone at that size?
