# A fourth evening

**The question, written before the machines were borrowed.** With caches that leave relays which are far behind, and leases that fall back from brokers in time, does a fleet
grow tenfold and shrink again through power cuts, a deploy, a leader's death and a zone's loss, with no wrong answer, no lost write, no call failed by the growth, the shrink or the zone's return,
no lapse of the lease of a running gateway that is not cut off, and barriers' p99 within 750 ms?

One machine cannot answer that, as it has no links between hosts and too few cores for 128 loaded gateways. Only 86 core-hours could be had, so the run is a fifth of the last one's size.

**It nearly passed at that size.** No answer was wrong, no write was lost, and none of 3.87 million requests was refused or unanswered. But 22 leases lapsed that should not have, and the zone's loss held a barrier for 5.2 s.
It says little of 3,000 nodes. The code, the size, the lease and the hosts' load all differ from [the third evening](a-third-evening.md), so the gain cannot be divided among them.

## Method

One run of `scripts/evening`, with the release build of 48904d11 and default settings. There were 2 ledgers, 272,000 users and 8,000 requests/s. The serving nodes grew from 60 to 600, and so went from direct leases to brokered ones and back.
The machines were in three zones, and took 58 core-hours.

| Machines | Cores each | | Time that the hosts took: median; most | Idle, median |
|--:|--:|---|--:|--:|
| 5 | 2 | Controllers and etcd | 7%; 25% | 69% |
| 6 | 2 | Ledgers | 1%; 9% | 83% |
| 9 | 3 | Stores | 4%; 7% | 79% |
| 9 | 3 | Relays | 5%; 14% | 58% |
| 75 | 2 | Up to eight serving nodes each | 2%; 22% | 58% |
| 5 | 2 | Four drivers, and `hence-check record` | 1%; 11% | 67% |

Those shares are over the whole run. On the third evening the hosts took 18% from the serving machines.

Power was cut to nine serving hosts, 15 s apart, from second 103. The deploy came at 260 and took 2.2 s. A ledger's leader was killed at 285. Zone c was cut off from the other machines, drivers included, from 318 to 348. The shrink began at 395.

**Two faults of the script spoiled parts of the run.** Both are mended, but the mended script has been run only on one machine.

- It copied the cluster's folder without syncing it, so a power cut left that empty, and **none of the nine hosts' nodes came back.** The fleet fell to 528, and joining at a dead node's address was not tried.
- It waited for the stores to have even shares before it founded the ledgers, but a store that joins late gets its share only after that. This cost three minutes before the run.

## What happened

| Goal | Seen | |
|---|---|---|
| No wrong answer | None. The drivers audited 32,159 posts, and `hence-check` kept every promise that it tried over 96,069 operations | Met |
| No lost write | None of the 22,784 that `hence-check` had acknowledged | Met |
| No call fails by the growth, the shrink or the zone's return | None failed at any time. The drivers made 1,586 retries | Met |
| No lease lapses at a running gateway that is not cut off | 19 lapsed in zone c within 2 s of its return. Three more lapsed on one host, which lost 18% of its time, and their logs show a new lease within a millisecond | Missed |
| Barriers' p99 within 750 ms | 477 ms over the whole run, and at most 737 in 48 of the 49 windows. In that of the zone's loss it was 5.2 s | Missed in one window |

Each join took under half a second. Controllers never counted more leases than there were nodes, and their threads were about 10% busy. Caches moved at most 20 shards a second, and emptied none. Of all reads, 90% hit.
Over the whole run, reads' p99 was 40 ms and writes' 54, where the brief asks for 20 and 50. [The report](a-fourth-evening.txt) has every window.

The slow barrier and the lapses after the zone's return were then traced by reading, and f1664c20 is meant to end them. That has not been run on many machines.
