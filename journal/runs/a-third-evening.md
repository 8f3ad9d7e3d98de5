# A third evening

**The question, written before the machines were borrowed.** With the changes of [a fleet that is short of CPU](../a-fleet-short-of-cpu.md) and [stutter](../stutter.md), and more cores for stores and relays, does the fleet grow from 300 nodes to 3,000 and back under 40,000 requests/s,
through power cuts, a deploy, a leader's death and a zone's loss, with no wrong answer, no lost write, no lapse of a live gateway's lease and no call failed by the growth or the shrink?

**It still does not pass, but the fleet no longer collapses.** No answer was wrong and no write was lost. The growth failed no call, and 294 requests were refused in the 320 s of power cuts, a deploy and a leader's death, against 2 million [before](five-hundred-machines-again.md).
But live gateways' leases lapsed as often as before, and 208,000 requests were refused from the zone's loss until two thirds of the way through the shrink. The code and the machines both changed, so the gain cannot be divided between them.

## Method

One run of `scripts/evening`, with the trained release build of ef8b8635. As before there were 4 ledgers, 1,360,000 users, 40,000 requests/s and `--lease-ms 2000`. **No more than 500 machines could be had,** so the test on 1,000 is still to be run. They were in three zones, and took 437 core-hours.

| Machines | Cores each | |
|--:|--:|---|
| 5 | 4 | Controllers and etcd |
| 12; 42; 36 | 3; 4; 4, where they had 2; 3; 2 | Ledgers; stores; relays |
| 384 | 2 | Up to eight serving nodes each |
| 20; 1 | 2; 4 | Drivers; `hence-check record` |

Power was cut to a random serving host 35 times, and its nodes were started anew 1 to 10 s later. The cuts ended at 318 s, where 290 was planned, as some were slow to make. The zone's cut took 13 s to reach all machines, and its healing took from 450 to 465 s.

**The hosts were short of CPU for reasons other than Hence.** In every period, some store's, relay's and serving host each lost over a third of its time to the hypervisor. At 3,000 nodes the median serving host was 8 to 12% idle.
In one sample of one such host, Hence had about 0.6 of the two cores, the network's tunnel 0.4, and another of the host's own processes 0.3. The drivers sent 1% of a window's requests 6 to 287 ms late.

## What happened

| Seconds | | Answered a second | Refused | Reads' p99 | Barriers' p99 | Lapses | Shards moved; emptied | A controller's thread | Time stolen from controllers; stores; relays; serving hosts |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 40 | 300 nodes | All | 0 | 88 to 133 ms | 0.6 to 0.7 s | 0 | 850; 0 | 8 to 9% | 14; 15; 19; 11% |
| 40 to 70 | Growth to 1,650 | All | 0 | 95 to 270 ms | 0.6 to 1.0 s | 0 | 571; 0 | 19 to 26% | 12; 8; 11; 6% |
| 70 to 100 | Growth to 3,000 | All | 0 | 0.3 to 0.7 s | 1.6 to 1.9 s | 31 | 2,996; 0 | 29 to 35% | 14; 13; 13; 12% |
| 100 to 330 | Power cuts, from 113 s | Nearly all | 68 | 0.4 to 1.5 s | 1.9 to 3.0 s | 1,669 | 72,245; 0 | 25 to 30% | 17; 9; 10; 18% |
| 330 to 420 | A deploy, a leader's death | Nearly all | 226 | 1.0 to 1.5 s | 2.1 to 2.9 s | 863 | 27,953; 0 | 28 to 30% | 20; 9; 10; 19% |
| 420 to 470 | A zone is cut off for 30 s | 31,100 to 39,900 | 162,138 | 1.7 to 5.6 s | 2.2 to 17 s | 3,029 | 19,625; 149 | 24 to 36% | 18; 8; 10; 20% |
| 470 to 530 | The shrink | 35,800 to all | 45,764 | 0.1 to 2.9 s | 0.7 to 4.0 s | 1,010 | 4,282; 0 | 16 to 34% | 14; 10; 9; 12% |
| 530 to 580 | 300 nodes | All | 0 | 61 to 112 ms | 0.5 to 0.6 s | 0 | 730; 0 | 9 to 11% | 18; 10; 12; 9% |

Ranges are over windows of ten seconds, which are [all listed](a-third-evening.txt). Latencies are of the requests that were answered. Threads and stolen time are medians.

| Goal | Seen | |
|---|---|---|
| No wrong answer | None. The drivers audited 36,994 posts, and `hence-check` kept every promise that it tried over 60,606 operations | Met |
| No lost write | None of the 13,513 that `hence-check` had acknowledged | Met |
| 2,700 join in a minute | All had a lease 61.2 s after the first was started. A join took 0.3 s at the median, and 3.8 s at worst. The report misses three, whose own logs show their leases | Joins kept pace with the starts |
| No live gateway's lease lapses | 6,602 lapses, against 5,765 before. Of those, 1,731 were in the zone that was cut off, at that time | Missed |
| No call fails by the growth | None was refused or unanswered until 240 s | Met |
| No call fails by the shrink | 45,764 were refused, 41,088 of them in its first ten seconds. The refusals began before it, so the run cannot say whether it caused any | Missed |
| Barriers' p99 within 750 ms while machines die | 1.9 to 3.0 s, with a host cut about every 6 s. The whole run's median was 1.7 s, against 1.1 s before | Missed |
| Barriers no slower while machines leave | Their p99 fell from 4.0 to 0.7 s, against 0.6 to 0.7 s at rest | Missed |
| A controller's thread under 15% at 3,000 | 25 to 30%, against 20 to 24% before, when their hosts lost 5% of their time and not 17% | Missed |
| Controllers as idle afterwards as before | 9 to 11%, against 8 to 9%. They counted 300 leases again | Nearly |
| A new machine joins at a dead one's address | All 276 did, within 1.6 s | Met |
| A gateway's connections are bounded | | Not measured |

Of 23 million requests, 208,196 were refused, against 3.3 million before. Another 7,727 went unanswered, all in the first 20 s of the zone's loss. Of 2.6 million writes, 1,158 failed, against 545.
The deploy took 2.9 s, and the dead leader's successor led after 0.3 s.

## What is left

None of these was traced.

1. **Most refusals came with the zone's return, and not with its loss.** There were 2,009 in the 30 s from the cut, and 201,217 in the 30 s from the start of the healing. Leases lapsed 2,525 times from 460 to 480 s, and one controller's thread reached 89%.
2. **Leases lapse on most hosts.** Before the zone's loss there were 2,563 lapses, on 254 of the 384 serving hosts. Four hosts, which lost 38 to 51% of their time, had 914 of them.
3. **Controllers counted more leases than there were nodes.** From 100 to 420 s, the lowest count in a window was 3,050 to 3,963.
4. **Caches still move,** about 300 shards a second at 3,000 nodes, where 1,100 to 2,400 did before. About half of the moves were because the relay "is silent". Shards were emptied 149 times, against 163,903.
5. **Reads are slow at 3,000 nodes.** Only 39% of the run's reads hit a cache, and a page that missed did so about 50 times.
