# A fifth evening

**The question, written before the machines were borrowed.** [The fourth evening](a-fourth-evening.md) nearly passed with 600 nodes. With default settings and the fix for a cut-off gateway's barriers, does it pass with 3,000:
no wrong answer, no lost write, no call failed by the growth, the shrink or the zone's return, no lapse of the lease of a running gateway that is not cut off, and barriers' p99 within 750 ms?

One machine cannot hold 3,000 loaded nodes. The machines are those of [the third evening](a-third-evening.md), so that the two can be compared.

**It did not pass, in either of two runs.** No answer was wrong and no write was lost. [The second](#a-second-run) refused 0.7% of its calls. In the first, of 20.8 million requests, 2,000 were refused and 46 unanswered, all in the 90 s after a zone was cut off.
Leases still lapse, and at 3,000 nodes nearly every barrier takes over 1.5 s.

## Method

One run of `scripts/evening`, with the release build of 3c245107's code and default settings. There were 4 ledgers, 1,360,000 users and 40,000 requests/s. The 500 machines were in three zones, and took 351 core-hours.

| Machines | Cores each | | Time that the hosts took: median; most | Idle, median |
|--:|--:|---|--:|--:|
| 5 | 4 | Controllers and etcd | 10%; 25% | 60% |
| 12 | 3 | Ledgers | 6%; 18% | 75% |
| 42 | 4 | Stores | 6%; 26% | 51% |
| 36 | 4 | Relays | 5%; 20% | 39% |
| 384 | 2 | Up to eight serving nodes each | 10%; 59% | 32% |
| 20; 1 | 2; 4 | Drivers; `hence-check record` | 6%; 50% | 62% |

Those shares are over the whole run. The third evening's hosts took 18% from the serving machines, and it had `--lease-ms 2000`, so not all of the gain is the code's.
The machines' traffic goes through tunnels on their own cores. In one sample at 3,000 nodes, a relay sent 55,000 packets a second to its 1,037 caches, and carrying them took 1.5 cores where Hence took one.

Power was cut to twelve serving hosts, 12 s apart, from second 101, and each was started anew 5 s later. The deploy came at 270, and a ledger's leader was killed at 300. The cut of zone c began at 336, and its healing at 366. The shrink began at 430.

## What happened

| Goal | Seen | |
|---|---|---|
| No wrong answer | None. The drivers audited 36,393 posts, and `hence-check` kept every promise that it tried over 71,432 operations | Met |
| No lost write | None of the 16,217 that `hence-check` had acknowledged | Met |
| No call fails by the growth or the shrink | None did, nor by the power cuts, the deploy or the leader's death | Met |
| No call fails by the zone's return | 129 were refused during the cut, 1,091 as the zone returned, and 780 half a minute later | Missed |
| No lease lapses at a running gateway that is not cut off | 2,692 did, on 309 hosts. Four hosts that lost over half of their time had 811 | Missed |
| Barriers' p99 within 750 ms | 0.3 to 0.6 s at 300 nodes, and 1.7 to 2.4 s at 3,000. One window at the cut had 15 s | Missed |

All 3,094 starts got a lease, the slowest in 3.7 s. No shard was emptied, but about 450 moved each second at 3,000 nodes. Of all reads, 55% hit. Reads' p99 was 0.2 to 1.1 s at 3,000 nodes before the cut.
[The report](a-fifth-evening.txt) has every window.

## A second run

**The question, written before the machines were borrowed.** A gateway's new broker now passes its floor on to the old one, and calls with an affinity no longer give up early at a zone's cut. With those, on the same machines, are barriers quick at 3,000 nodes, and are fewer calls refused?

**No. Barriers were no quicker, and 69 times as many calls were refused.** Again no answer was wrong and no write was lost. It was one run of the release build of 5767c69c, with the same plan and faults, on 500 fresh machines, and took 361 core-hours.

| | First run | Second run |
|---|--:|--:|
| Time that the hosts took from stores; relays; serving hosts, median | 6; 5; 10% | 11; 8; 13% |
| Reads' median over the run | 32 ms | 66 ms |
| Refused before the zone's cut | 0 | 0 |
| Refused from then on; unanswered | 2,000; 46 | 138,251; 9 |
| Of those, refused during the shrink | 0 | 725 |
| Lapses at gateways that were not cut off | 2,692 | 2,435 |
| Barriers' median; p99 | 1.57 s; 1.95 s | 1.59 s; 2.02 s |
| Shards emptied | 0 | 32 |
| Posts audited; writes that `hence-check` had acknowledged | 36,393; 16,217 | 36,498; 14,413 |

No write was refused. Nearly all the refusals came in the 40 s from the start of the healing. Gateways' logs put them down to a want of `reads` or `cpu`, beside stores that were overloaded. They ended by themselves as the fleet shrank.

**Why it was worse is not known.** The fleet was slower before any fault, and its hosts took more, so it had less to spare for the returning zone's cold caches. But the code changed too: a call with an affinity now goes on trying where it gave up. There was no budget for a run that tells those apart.

**The guess about barriers was at best a part of the truth.** The fix shortens them among 60 simulated gateways. Among 3,000 real ones, several leases lapse each second and controllers still count 40 to 300 more leases than nodes, so probably some gateway is always silent for a whole lease. That was not traced.
[The second report](a-fifth-evening-again.txt) has every window.
