# Before the second try at the peak

## What the lab's tunnel carries

**The question.** [The peak probably failed](../why-the-peak-failed.md) on full tunnels. At what rate does one fill, and what happens then?

Clients sent 512-byte messages over TCP to a server that echoed them, for 3 s at each rate, once. These are median round trips, in ms:

| Messages a second | 2,000 | 10,000 | 14,000 | 18,000 | 24,000 | 40,000 | 48,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| From 4 machines | 2 to 3 | | 2 to 4 | | | | 2 to 3 |
| From 100, to a server of 6 cores | 2.1 | 2.0 | 2.1 | 2.9 | 6.2 | 11 | |
| From 100, to one of 3 | 3.7 | 5.2 | 7.3 | 8.9 | 17 | 32 | |

A tunnel joins packets that go to the same machine, so its cost goes by the number of peers. When full it queues, and still delivers everything. We aim for 10,000 packets a second or fewer.

Each packet passes three interfaces, and `hence-meter` had added them up. So the first peak's storage machines were full at about 18,000 a second, and not at the 27,000 that we had reckoned.

## Many stores and ledgers, with few serving machines

**The question.** With the peak's 63 stores and 24 ledgers, on machines of their own, how quickly does one cache warm, and does it then keep 50 and 100 ms?
That turns on stalling hosts and real round trips. Eight serving machines are enough to ask it.

**The method.** `scripts/fleet` with the trained build of fa4691e3, and `--shards 21`, which is what the peak gets by default. Stores had 3 cores and ledgers 2. Of 12 million users, 405,000 were present for each serving machine.
Each step ran once, for 20 s. [The output](before-the-second-peak.txt) has every window. Nothing was refused, and no answer was wrong.

A cache warmed in 74 s, at 200,000 keys a second at first, with its own thread 85% busy. It ended with 11 million keys. So flow control no longer holds a wide fleet back.

| Requests/s a serving machine | Reads' p99 by window, ms | At the two drivers that used one slow machine | At the other two | Writes' p99 |
|--:|--:|--:|--:|--:|
| 10,000 | 38 to 45 | 41 to 53 | 20 to 35 | 63 to 71 |
| 14,400 | 52 to 79 | 54 to 92 | 22 to 42 | 79 to 106 |

**One serving machine in eight set the p99.** Its cores were half idle, so the load that it reported moved no user away. But it sent at most 15,600 packets a second where others sent 21,000, and took 115 s to warm.
We take its tunnel to have been full. The driver's balancer now also weighs a gateway by how long its answers take.

## 49 machines, with loaded stores

**The question.** The stores above were nearly idle. Do flooded ones now warm the caches at that pace, and does the weighing help? And do 28 serving and 21 storage machines, with default settings, now hold 400,000 requests/s?

**The answer.** They do. Caches warmed in 64 to 85 s, with no store's thread over 50% busy. No answer was wrong, and only three moves of ledgers were logged.

**The method** was [the last run's](forty-nine-machines-again.md), with 14 ledgers. The build was trained: 53e226ce with the changes of 6e9eae59 to 2458cec4. Each step offered 401,000 requests/s, in this order:

| Drivers | Untimed, then timed, s | Refused | Reads' p99 by window, ms | Writes' | Pages of present users that missed | µs a request, whole machines |
|---|---|--:|--:|--:|--:|--:|
| As usual | 30, 30 | 0 | **35 to 38** | **59 to 63** | 4.1% | 424 |
| Four threads and not six | 15, 25 | 3,534, while untimed | 57 to 90 | 65 to 72 | 46% | 474 |
| Without the weighing | Did not run | | | | | |
| As usual | 15, 25 | 0 | **37 to 41** | **59 to 71** | 3.9% | 423 |

Two steps were our mistakes. Fewer threads were to give fewer packets, but they deal the users out to drivers anew, and so sent most to cold caches. And the cluster refused the older driver as another build.
**So what the weighing gains by itself was not measured.** The step that missed this rate before had a plain build, and three untimed seconds.

These three rehearsals cost 117 core-hours.

## Seven machines, for comparison

**The question.** What does a request cost on 4 serving and 3 storage machines, with the same build and load a machine as those 49? The only such figure is of another build.

**The answer.** 298 µs on whole machines, of which 169 are Hence's own. **So 49 machines cost 1.42 times as much, and miss our floor of 1.2.** The 1.14 that we reported before compared unlike builds.

One step of 57,300 requests/s, with one ledger, had a p99 of 12 to 14 ms for reads and 28 to 32 for writes. Its hosts took at most 4% of a machine's time, against 23% among the 49.

| µs a request | Executors | HTTP and gateway | Caches | Stores | Relays | Ledgers | Keys a cold page missed |
|---|--:|--:|--:|--:|--:|--:|--:|
| 7 machines | 60 | 60 | 16 | 14 | 6 | 7 | 7.5 |
| 49 | 89 | 65 | 44 | 33 | 12 | 13 | 16 |
| [201](the-whole-peak-again.md), at 1.5 million | 114 | 63 | 60 | 41 | 20 | 9 | 23 |

A gateway's work is level. The rest grows with the misses, as more users share fewer of a cache's posts, and with the changes that each cache is sent.
