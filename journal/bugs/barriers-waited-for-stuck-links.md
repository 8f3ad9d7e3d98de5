# With 3,000 nodes, nearly every barrier waited out a long lease

**Found by** a run of `scripts/evening` with 3,000 nodes. Barriers' median was 1.57 s, even while no machine died. With 300 nodes their p99 was 0.35 s.

**Cause.** The relays' hosts were saturated, and about 60 caches' connections to them ended each second. So some gateway's link to its broker was always stuck. That gateway soon turned to another broker, and kept its lease.
But the first still counted it, and its reports to that one were stuck in the same link. Each barrier therefore waited for that lease to run out, which close calls had made a long one.

A second hole made it last longer. A request that was held up made its broker count the gateway from when it arrived, by when the gateway had stopped reporting there.

No broker logs whom it waits for, so this was inferred. A simulated fleet with such links then showed the same times.

**Fix.** A gateway tells its present broker who else may count it: former brokers, and controllers that it has asked itself. The broker passes its floor and map on to those in its next cycle (`relay/src/broker.rs`).
That is the gateway's own word, and both only rise, so it is safe however late it comes. A grant that comes late also makes the gateway report to its sender again. The list travels from level 2.

| 60 simulated gateways, for 10 s. Every 500 ms, 3% of the links to relays' hosts become up to 2 s slow | Barriers' median | p99 |
|---|--:|--:|
| Before, with the other links at 1 ms | 690 ms | 1,528 ms |
| With the fix | 339 ms | 864 ms |
| Before, with the other links at up to 60 ms | 1,479 ms | 1,639 ms |
| With the fix | 548 ms | 1,477 ms |
| And turning to the next broker after 225 ms at most, in place of 333 | 500 ms | 973 ms |

The last was not kept. It is one short run, and more turns would add to the load on hosts that are slow already.

**Test.** `barriers_do_not_wait_for_gateways_whose_links_to_their_former_brokers_are_stuck`. Its first draft had 12 gateways and few stuck links. That hardly told the builds apart, with a p99 of 749 ms before and 501 after, against a guessed limit of 500.

**Cost.** A broker opens a link to each broker that one of its gateways has left. The packets about leases were within 12% of what they had been.

**What stays.** A barrier still waits for a gateway whose whole host has stalled, or whose links to two brokers are stuck at once.
