# 49 machines against 7

**The question.** Does a request cost the same on 49 machines as on 7, at the same load a machine, and what gives way first? On 282b1eab it cost 1.5 times as much.
One machine cannot say: as processes there, 49 nodes get a fiftieth of a real load each, and waking them is most of the cost.

**The answer.** At 166c9111 it costs 1.16 times as much. **We aimed for 400,000 requests/s with p99 within 50 ms for reads and 100 for writes, and for 180,000 writes/s, and missed both.**
No answer was wrong in any run. [The output](forty-nine-machines.txt) has every window.

**The method.** `scripts/fleet`, with 28 serving and 21 storage machines of 8 virtual cores, 7 ledgers, 14 million users and 21 drivers. The small cluster had a seventh of each.
Users had 100 follows and 2 posts, 5% of requests were cold pages, and each machine lost an executor every 16 s. Builds had the `quick` profile, with no link-time optimization.
Each step ran once, for 5 to 20 s. Packets go through a tunnel on the machines' own cores, and a round trip took 2 to 13 ms. Processors differ between machines.

## The first run, 44cab645

| Offered | Answered | Reads' p99, ms | Writes' p99 | µs a request, whole machines |
|--:|--:|--:|--:|--:|
| 336,000 | 335,000 | 89 to 96 | 101 to 113 | 572 |
| 400,000 | 395,000 | 104 to 116 | 142 to 167 | 498 |
| 750,000 | 509,000 | 243 to 281 | 281 to 315 | 436 |
| 183,000 writes | 75,000 | | 3,400 to 3,700 | |

The p99s are of the requests that were answered. Seven machines at 13fb601c took 430 µs, and refused writes from 32,000/s.

| What gave way | What changed |
|---|---|
| A wait for the next group commit counted as a queue, so windows shrank while the ledger was 57% busy | bbd85520 |
| Load passed for slowness. Ledgers began to move, and caches left their relays 88 times, which is dear | a0af0071 |
| 6.2 packets a request, each of which costs the tunnel CPU | f0f42bbe, 4d37e399, 56198690 |
| The thread that makes huge pages shared the cache's pinned core | aaac3346 |
| Executors were young, and each had its own memos | f5ff3252 |

These went in together, so the second run does not say what each gains. At 336,000/s, reads' p99 was 94 ms with no thread pinned, 69 with a 30 ms tick, 72 to 81 with
four executors kept on each machine, and 45 with no writes.

## The second run, 166c9111

Both clusters ran at the same time. The first row has default settings. After it `--min` kept four executors on each machine, as idle seconds between steps shrink them to one.

| Offered to 49 | Answered | Reads' p99, ms | Writes' p99 | µs a request, whole machines | On 7, at a seventh | Reads' p99 on 7 |
|--:|--:|--:|--:|--:|--:|--:|
| 336,000 | 333,000 | 58 to 62 | 78 to 84 | **492** | **423** | 44 |
| 400,000 | 393,000 | 71 to 79 | 96 to 124 | 443 | 401 | 45 |
| 560,000 | 544,000 | 97 to 111 | 120 to 140 | 369 | 317 | 50 |
| 750,000 | **666,000** | 192 to 227 | 217 to 226 | 327 | 264 | 196 |
| 120,000 writes | 117,000 | | 222 | | | |
| 183,000 writes | **161,000** | | 334 to 754 | | | |
| 224,000 | 222,000 | 44 to 49 | 81 to 89 | | | |
| 336,000, less the slow machine | All | 49 to 52 | 75 to 81 | | | |
| 400,000, less the slow machine | All | **55** | 78 to 80 | | | |

**No step on 49 machines kept the limits.** One serving machine lost half of its time to its host, and the three drivers that used it had calls refused at every rate. Hence had found it: its gauge `hence_gateway_slow` was 1,
for which the shipped HAProxy drains a machine. But `hence bench` does not ask `/health`. For the last two rows we stopped that machine by hand.

| µs a request at 12,000/s a machine | Executors | HTTP and gateway | Cache | Store | Relay | Ledger | All of Hence |
|---|--:|--:|--:|--:|--:|--:|--:|
| 7 machines | 111 | 78 | 29 | 29 | 9 | 12 | 279 |
| 49 machines | 131 | 68 | 48 | 31 | 18 | 14 | 313 |
| The busiest thread of the 49, % | 58 | 34 | 63 | 56 | 35 | 33 | |

Every store had 12 ranges at the end of both runs. In the second no ledger failed over, and no cache left its relay.

## What gives way now

1. **Misses.** A cold page misses 12 to 16 keys on 49 machines, and 7 on 7. With 6 to 8% of other pages they make the p99.
2. **Caches and relays still grow,** to 1.6 and 2 times. The busiest cache's thread was 89% busy at the top rate, and the busiest relay's 73% under writes alone.
3. **A slow serving machine,** until the drivers heed `/health`.

Overload by a third was not tried: 750,000 is only an eighth over what was answered. In the first run it was half over, and was the step that answered most.

## Mistakes

The first start lacked etcd on the machines. One step did not run, as its start time had passed. Two steps' recordings of the serving machines were not fetched, so they have latencies and no costs.
