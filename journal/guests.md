# Serving machines as guests

**The problem.** With 3,024 serving nodes, joins fell to about one a second, leases lapsed, and an orderly shrink took barriers to 1.3 s.
Each join was a version of the map, and the dead stayed in it.

**The choice.** Batching joins into one version would still write to etcd, and was not built. A node that only serves now introduces itself with
its heartbeats, and is forgotten 20 s after the last. Groups for barriers go by a hash, and lease holders are indexed, so no renewal walks them.
Shards stop at twelve, a number taken from `hence-growth`'s model of 3,000 caches and not measured.

**Measured once, on one machine, in a development build.** A controller sends 3 KB for a join, against 996. Barriers' median during an orderly
shrink is 70 ms, against about 790. The median gateway of 144 has 21 connections, against 41. The earlier figures are of a release build.

**What failed.** Of two guests at one address the younger stayed at first. The simulation showed a dead one's late introduction stopping its
successor. Two shards for six relays doubled a busy cache's requests for watches, so sharding begins at nine.
An outline of the map with no ledgers made a guest note, in a shared folder, that all had been founded, which kept storage nodes out.
An agent's last roll could arrive after its gateway had left, and put its executors back in the roster. A test showed it once, in a crowded run of the suite.
A controller that had just started took the map's gateways for all of them when it noted where ledgers had ended. Where guests can join, it now waits a lease.

**Naming machines.** `--machine` travels in rolls and rosters as a hash, only for nodes that give it. Votes on the date still go by address, as nodes at one address share a real clock.

[Leases through brokers](brokered-leases.md) has the measurements at 3,000.
