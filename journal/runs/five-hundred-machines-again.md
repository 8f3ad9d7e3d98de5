# The evening on 500 machines, again

**The question, written before the machines were borrowed.** [The first run](a-thousand-machines.md) collapsed ten seconds into its growth. Since then [relays' moves cost little, brokers have their own thread, and new gateways take turns](../moves-by-tags.md)
to pass `/health`. Those changes were tried on one machine, which cannot hold 3,000 loaded nodes or lose a host. With them, and with twice the stores and half as many relays again, does the same load survive the growth from 300 nodes to 3,000,
power cuts, a deploy, a leader's death, the loss of a zone and the shrink? It passes with no wrong answer, no lost write, no lapse of a live gateway's lease, and no call failed by the growth or the shrink.

**It failed again, but less badly.** No answer was wrong and no write was lost. From 30 s into the growth until the end of the shrink, the fleet refused 18% of its requests, where the first run had refused about two thirds. Live gateways' leases lapsed.
Unlike the first run, it recovered as it shrank. The code, its build and the storage all changed, so the gain cannot be divided between them.

## Method

One run of `scripts/evening`, with the trained release build of ce2a1cd0. As before there were 4 ledgers, 1,360,000 users, 40,000 requests/s and `--lease-ms 2000`. The 500 machines were in three zones, and took 373 core-hours.

| Machines | Cores each | |
|--:|--:|---|
| 5 | 4 | Controllers and etcd |
| 12; 42; 36 | 2; 3; 2 | Ledgers; stores; relays |
| 384 | 2 | Up to eight serving nodes each |
| 20; 1 | 2; 4 | Drivers; `hence-check record` |

A round trip took at least 2 ms. **The hosts were short of CPU for reasons other than Hence.** On a relay's host at the peak, the network's tunnel took 0.3 to 0.5 of a core, another of the host's own processes 0.25 to 0.4, and the hypervisor stole about 0.45.
The relay's process got 0.4 to 0.8 of the two cores. In every period, some serving host lost over 40% of its time.

Power was cut to a random serving host 35 times, and its nodes were started anew a second or a few later. The drivers stayed on the majority's side when a zone was cut off. That cut took 9 s to reach all machines, and its healing 10 s.

## What happened

| Seconds | | Answered a second | Refused | Reads' p99 | Barriers' p99 | Lapses | Shards moved; emptied | A controller's thread | Time stolen from controllers; stores; relays; serving hosts |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 40 | 300 nodes | All | 0 | 35 to 60 ms | 0.5 to 0.8 s | 0 | 62; 0 | 7 to 9% | 2; 5; 2; 1% |
| 40 to 70 | Growth to 1,650 | All | 0 | 42 to 87 ms | 0.5 to 0.7 s | 0 | 14; 0 | 18 to 24% | 6; 7; 7; 3% |
| 70 to 100 | Growth to 3,000 | 33,100 to 38,500 | 137,355 | 1.4 s | 1.2 to 1.5 s | 13 | 4,613; 0 | 26 to 31% | 4; 16; 27; 8% |
| 100 to 330 | Power cuts, from 114 s | 31,400 to 35,400 | 1,566,543 | 1.2 to 1.7 s | 1.7 to 2.3 s | 1,201 | 395,346; 45,751 | 22 to 24% | 5; 16; 22; 8% |
| 330 to 420 | A deploy, a leader's death | 31,200 to 39,800 | 459,071 | 0.4 to 1.6 s | 1.8 to 2.1 s | 1,049 | 149,287; 59,612 | 20 to 23% | 3; 12; 23; 6% |
| 420 to 470 | A zone is cut off for 30 s | 22,400 to 27,800 | 735,262 | 1.5 to 4.7 s | 2.0 to 15 s | 3,256 | 76,211; 36,618 | 19 to 26% | 2; 14; 23; 8% |
| 470 to 530 | The shrink | 29,400 to 39,900 | 401,791 | 0.2 to 22 s | 0.6 to 16 s | 246 | 51,264; 21,922 | 16 to 30% | 2; 11; 22; 5% |
| 530 to 580 | 300 nodes | All | 0 | 46 to 114 ms | 0.4 to 0.5 s | 0 | 2,023; 0 | 9 to 11% | 1; 3; 1; 2% |

Ranges are over windows of ten seconds, which are [all listed](five-hundred-machines-again.txt). Latencies are of the requests that were answered. Threads and stolen time are medians. Stolen time is from 10 s on in the first row, and from 130 s on in the fourth.

| Goal | Seen | |
|---|---|---|
| No wrong answer | None. The drivers audited 36,457 posts, and `hence-check` kept every promise that it tried over 61,961 operations | Met |
| No lost write | None of the 13,997 that `hence-check` had acknowledged | Met |
| 2,700 join in a minute | All had a lease 61.3 s after the first was started. A join took 0.3 s at the median, and 1.9 s at worst | Joins kept pace with the starts |
| No live gateway's lease lapses | 5,765 lapses. Of those, 1,102 were in the zone that was cut off, at that time | Missed |
| No call fails by the growth or the shrink | 137,355 and 401,791 were refused. In the shrink, one driver also left 47 unanswered and 2,018 unsent | Missed |
| Barriers' p99 within 750 ms while machines die | 1.7 to 2.3 s. The whole run's median was 1.1 s, against 2.8 s before | Missed |
| Barriers no slower while machines leave | Until the last ten seconds of the shrink, their p99 was about 1 s or more | Missed, in a fleet that was already overloaded |
| A controller's thread under 15% at 3,000 | 20 to 24% | Missed |
| Controllers as idle afterwards as before | 9%, against 7% | Nearly |

Of 23 million requests, 3.3 million were refused, against 14.6 million before. Of 2.6 million writes, 545 failed. In the ten seconds in which the zone was cut off, 3,882 requests went unanswered.
The deploy took 2.4 s, and the dead leader's successor led after 0.3 s. The p99s of over 10 s in the shrink were those of two drivers, and their cause was not found.

## Why, as far as it was seen

The order of events is from the records. The causes are inferred, and no change has tested them.

1. **New gateways took turns, but too quickly for these hosts.** Of the gateways, 758 passed `/health` at 60 s, 1,249 at 70 s and 1,931 at 80 s. Refusals began between the last two, nearly all "for want of reads", while hardly any shard had moved.
   From 70 to 100 s, stores' hosts were 14% idle and relays' 5%, though the stores' threads used only a third of a core.
2. **Caches still left relays that were all slow.** From 100 s, 1,100 to 2,400 shards moved each second, and four in five of the run's moves were because the relay's "frontier stands still". At about 175 s, a relay had up to 2,098 caches, where its share is 1,000, and up to 1,037 were still moving in.
   Relays sent 10 to 64 MB a second each, and eight of the 36 took fewer than ten turns a second. The largest item in one relay's profile was `Watchers::watch_all`, which takes in caches' keys, with 19%.
3. **Shards were still emptied,** from 130 s on, and 163,903 times in all.
4. **Gateways kept failing their health checks,** which moves their users to other cold caches. At 3,000 nodes, between 278 and 2,293 passed at any sample. The samples do not say why each failed. Only 26% of the run's reads hit a cache.
   At that size the fewest requests were refused, under 1%, at 390 s, when only about 400 gateways passed.
5. **Leases lapsed though brokers have their own thread.** Lapses began as relays' hosts ran out of idle time, and were spread over all zones and most hosts.

## What to try next

- Reproduce the moves with 1,000 caches on each relay, and with every relay short of CPU for minutes. The simulated test has 18 caches.
- Find out why gateways that had passed `/health` failed it again, and keep users where they are when the whole fleet is slow.
- Give relays' and stores' hosts cores for the tunnel, to tell these hosts' limits from the design's. The test on 1,000 machines is still to be run.
