# Where the peak's time goes

**The question, written before the machines were borrowed.** Does Hence answer 1.5 million calls a second from 40 million users for ten minutes, through the loss of a serving machine, a leader and a zone's relays?
And which steps take a typical request's time, and the slowest 1%'s? [The last run at this size](the-whole-peak-again.md) collapsed, and [49 machines](the-peak-with-full-caches.md) have a third as many peers, so only the whole size can say.

**It answered 93.5% for ten minutes, and did not collapse. No answer was wrong, of 774 million.** No window kept 20 and 50 ms. Five sixths of the refusals followed the loss of the relays.
A request's time is nearly all in round trips, which took 15 to 20 ms on these machines under this load, and 2 when idle.

## The method

It was one run of `scripts/fleet`, with the release build of 1924ae07. That has the fixes since 424dc34a, and the profile that was trained before them. [The output](where-the-peaks-time-goes.txt) has every 10 s.

- 100 serving machines of 8 virtual cores, 57 of 7 for stores and relays, 21 of 4 for 20 ledgers, 3 controllers, and 75 drivers of 4.
- 46 million users, of whom 40 million called. They were offered 1,380,000 requests a second, of which 1% went through ten functions. That is 1.5 million calls.
- Settings were the defaults, but for caches of 6,000 MB, so that they would fill. They were full from about 280 s on. An executor was killed every second.
- One request in 5,000 was traced (`--traced`), and its gateway said where its time had gone.
- The 6 million absent users were used up after 90 s, but 97% of cold pages still missed. No backup ran.

It cost 677 core-hours. About 105 were wasted, as we had not copied etcd to the machines and waited 200 s for it.

## The phases

| Phase | Half had finished; 90%; the last, s | The limit, s | How the limit is counted | Why the last were last |
|---|--:|--:|---|---|
| Import, by driver | 156; 157; 157 | 78 | The CPU that the stores' machines used, over all their cores | All parts commit together. Drivers were 70% idle, and waited for the stores, whose disks took 176 MB a second each |
| Warming, by driver | 119; 171; 235 | 65 | The same for serving machines | Each waits for its slowest gateway. The worst serving machine lost 40% of its time, and the worst driver 59% |
| A serving machine loses power, at 195 s | Refusals were up for 4 s, by 170,000 in all | 0.5 | One health check | Its users came to cold caches |
| A leader is cut off and loses power, at 296 s | Its three ledgers were led 0.07, 0.17 and 0.26 s after they were sealed | 0.3 before the seal | The wait for a late member | Refusals were up for 2 s, by 20,000 in all |
| A zone's relays are killed for 30 s, at 406 s | Of 384 shards that moved: 112 s; not within the run | 8 | A third of a cache's 23 million keys, at a reasoned 1 µs each | Each cache moves one shard at a time, on its one thread, and then moves it back |

| Share of the cores' time, %: the median machine; the worst | Hence | Other work, mostly the network's tunnel | Idle | Taken by the host | Packets out a second | Disk MB a second |
|---|--:|--:|--:|--:|--:|--:|
| Import: stores | 35 | 15 | 46 | 4; 14 | 2,600 | 176 |
| Warming: serving | 27 | 11 | 56 | 6; 40 | 8,100 | 0 |
| Warming: stores | 17 | 15 | 62 | 5; 27 | 6,700 | 0 |
| The load: serving | 50 | 20 | 26 | 3; 36 | 19,400 | 0 |
| The load: stores | 20 | 19 | 55 | 6; 25 | 8,100 | 18 |
| The load: ledgers | 12 | 34 | 48 | 5; 20 | 12,600 | 13 |
| The load: controllers | 8 | 29 | 55 | 7; 10 | 4,400 | 0 |
| The load: drivers | 31 | 21 | 41 | 5; 48 | 8,700 | 0 |

On serving machines, Hence's threads also waited for a core for half as long as they ran.

## A request's steps

These are means in ms, from 120 to 400 s. That is after the ledgers had spread, and before the relays were lost. "Typical" is the middle fifth by latency. Six drivers that fell behind are left out.

| Step | A read: typical; slowest 1% | A cold read | A write | The limit | How the limit is counted |
|---|--:|--:|--:|--:|---|
| Between the driver and the gateway | 17.4; 752 | 16.1; 754 | 17.3; 929 | 2 | An idle round trip |
| The gateway's queue | 0.1; 23 | 0; 26 | 2.6; 432 | 0 | |
| The lease's probe, beyond what ran meanwhile | 12.0; 4 | 0.6; 1 | 19.0; 23 | 2 | One round trip |
| To the executor and back | 1.9; 4 | 1.8; 6 | 2.5; 5 | 0.05 | Two wake-ups |
| The executor's queue, and its wait for a frontier | 5.4; 57 | 5.4; 49 | 3.2; 4 | 0 | |
| Computing | 0.14; 0.3 | 0.34; 0.3 | 0.05; 0.1 | 0.02 | The floor of a page on one machine |
| The first trip for misses | 2.0; 25 | 20.0; 51 | 6.5; 21 | 2 | One round trip, if there is a miss |
| The second | 0.8; 19 | 24.7; 53 | 0; 1 | 2 | The same |
| Later ones | 0; 5 | 2.2; 5 | 0; 0 | 0 | |
| The commit | | | 61.9; 75 | 5 | Two round trips and a sync |
| Callees, and waits for a turn | 0.2; 24 | 3.4; 11 | 0.3; 97 | 0 | |
| **All** | **40; 914** | **75; 956** | **113; 1,587** | **4; 6; 9** | |

**Machines were not computing for a request, but waiting for the network.** A read that hit, on a machine whose host took under 2%, still took 35 ms, with 28 in its two round trips.

**The slowest 1% were slow in their drivers.** Three drivers were over a second behind for most of the run. Two had lost 37 and 48% of their time, and the third's host had it 100% busy. With them, the slowest 1% took 4.3 s.
The others' slowest requests also spent most of their time outside the gateway that answered, which includes an attempt that was given up after 500 ms.

| A serving machine's packets out, a second (one machine, for 2 s) | |
|---|--:|
| Other machines' executors, for the 1% of requests that have ten functions | 6,900 |
| Stores | 3,800 |
| Drivers | 3,800 |
| Lease probes | 2,300 |
| Ledgers | 2,200 |
| Relays and controllers | 800 |

## CPU

Hence took 375 µs a request: executors 180, caches 61, stores 45, HTTP 35, gateways 28, relays 18 and ledgers 8. Whole machines took 567.

## The refusals

| When | Refused, millions | Why |
|---|--:|---|
| 0 to 120 s | 3.7 | While idle, the ledgers had left seven nodes that lagged, so 20 leaders were on 13. Parting them under load took 220 s |
| 120 to 400 s | 3.2 | Slow hosts, and leaders whose tunnels were full |
| 400 to 600 s | 40.3 | Caches' threads were up to 83% busy moving shards, and their executors stood still for seconds. Two ledger nodes also began to stall at 440 s, and 26 seals followed |

## What makes a round trip slow

**The question, written before the machines were borrowed.** Is it a serving machine's packets, or its threads' waits for cores? On 16 serving machines near their limit, in turns, what do fewer probes, fewer pings, no pinning and other windows each gain?
One machine has no tunnel, so it cannot say.

**None of them is the cause by itself.** The kernel's own estimate of a round trip between two gateways was 4 to 63 ms, so the time goes in the tunnel and its host, and not in Hence's threads.

It was an untrained build with [this patch](knobs-for-round-trips.patch), 12 storage machines and 12 drivers, at 230,000 requests/s. All machines changed their settings together every 10 s, three times round.
The hosts took a median of 16% of the serving machines' time, and up to 54%. Of the requests 99.2% were answered, and none wrongly. With the two steps below it cost 51 core-hours.

| | Reads' median in each round, ms | Their p90 | Packets out a second | Executors; gateway, % of a core |
|---|--:|--:|--:|--:|
| As it was | 41, 24, 31 | 221, 156, 103 | 16,300 | 186; 83 |
| Probes a quarter of a round trip apart | 41, 26, 24 | 251, 94, 65 | 15,800 | 184; 83 |
| That, and later pings for callees | 31, 25, 23 | 315, 62, 63 | 15,500 | 178; 82 |
| Both, and no pinning | 34, 26, 23 | 234, 63, 75 | 15,200 | 176; 82 |
| Both, and a window of 4 ms | 28, 24, 23 | 214, 67, 68 | 14,500 | 173; 72 |
| Both, and a window of 1 ms | 32, 22, 20 | 207, 64, 50 | 15,800 | 178; 85 |

The hosts grew quieter throughout, which favours the lower rows. Only the pings were kept. Fewer probes saved 3% of the packets and no CPU, and added 0.7 ms to the wait for a lease.

| Then, for 25 s each | A typical read, ms | The slowest 1% | Of that, outside the gateway | Of that, before its function began | Hence's µs a request |
|---|--:|--:|--:|--:|--:|
| Half the rate | 13.9 | 190 | 69 | **87** | 420 |
| The whole rate, with no request of ten functions | 17.3 | 198 | 67 | **87** | 271 |

**The slowest reads waited in their executors, even at half the rate.** That led to [floors that trail further](../floors-that-caches-have-reached.md).
