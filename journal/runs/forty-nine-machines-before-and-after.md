# 49 machines, before and after

**The question, written before the machines were borrowed.** What have the changes since [the peak](where-the-peaks-time-goes.md) gained in a fleet: in CPU, in a request's steps, and when a zone's relays are lost with full caches?
Too little budget is left for the whole size. 49 machines are the fewest on which earlier releases were measured.

**They answered 99.96% of the requests, where the earlier build answered 99.0%. Losing the relays cost no refusal, where it had cost 600,000.** A request took 8% less CPU. Neither build came near 20 and 50 ms, and no answer was wrong.

## The method

It was one run of each release build on the same machines and data: 1924ae07, and then cad9c26f. There were 28 serving machines of 8 virtual cores, 21 storage machines of 6 with 10 ledgers, and 28 drivers of 4.
Each run warmed the caches, and then offered 400,000 requests a second from 13 million users for 240 s. Each second an executor was killed, and at 160 s a zone's relays were, for 30 s.
Caches had 4,000 MB, and were 90% full by then. [The output](forty-nine-machines-before-and-after.txt) has every window. It cost 185 core-hours, of which 25 went in waiting for a build.

**One pair of runs on shared hosts proves little.** The hosts took a median of 14% of the machines' time in both, and up to 54 and 43%. The second run had the harder data: 71% of the posts on its pages were new, against 40%.
Its stores had also been restarted, which drops their filters, and they read three times as much from disk.

| | Before | After | The goal |
|---|--:|--:|--:|
| Refused, of 96 million | 951,000 | 34,000 | 0.1% |
| Of those, in the 30 s without the relays | 602,000 | 0 | |
| Shards that were still moving, about 20, 50 and 80 s after that began | 67, 43, 25 | 14, 10, 8 | |
| The median driver's p99 of reads, in the best, median and worst 5 s, ms | 95; 196; unbounded | 75; 120; 299 | 20 |
| The same of writes | 139; 274; unbounded | 111; 229; 2,196 | 50 |
| Barriers' median; p99, ms | 229; 766 | **379; 860** | |
| Hence's CPU, µs a request | 286 | 264 | 190 |
| Executors; caches; gateways with HTTP | 123; 43; 55 | 106; 35; 52 | |
| Stores; relays; ledgers | 39; 13; 10 | **46**; 12; **11** | |
| Whole machines, µs a request | 421 | 398 | |

| Phase: half; 90%; the last, s | Before | After | The limit |
|---|--:|--:|--:|
| Import | 192; 193; 193 | Not repeated | |
| Warming | 97; 160; 166 | **112**; 150; 157 | |

| Mean ms: typical; slowest 1% | A read, before | After | A cold read, before | After | A write, before | After | The limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| Between the driver and the gateway | 12.8; 534 | 11.8; 395 | 11.8; 587 | 11.5; 365 | 12.5; 296 | 13.5; 357 | 2 |
| The gateway's queue | 0; 29 | 0; 2 | 0; 10 | 0; 4 | 0; 96 | 0; 28 | 0 |
| The lease's probe | 6.3; 2 | 6.4; 11 | 0.2; 0 | 0.1; 8 | 10.4; 24 | 8.9; 21 | 2 |
| To the executor and back | 1.6; 5 | 1.3; 5 | 1.6; 3 | 1.2; 6 | 1.9; 17 | 1.6; 4 | 0.05 |
| The executor's queue, and its wait for a frontier | 2.4; **111** | 0.9; **10** | 2.6; 76 | 1.0; 12 | 1.6; 126 | 0.5; 1 | 0 |
| Computing | 0.09; 0.2 | 0.08; 0.2 | 0.21; 0.2 | 0.17; 0.2 | 0.05; 0.1 | 0.05; 0.1 | 0.02 |
| The first trip for misses | 2.0; 17 | 1.4; 17 | 12.9; 26 | 13.6; 51 | 4.0; 31 | 4.6; 17 | 2 |
| The second | 1.0; 14 | 0.3; 12 | 13.3; 22 | 14.0; 53 | 0; 19 | 0; 37 | 2 |
| The commit | | | | | 29.1; 113 | 31.5; **334** | 5 |
| Callees, and waits for a turn | 0.2; 27 | 0.1; 26 | 1.8; 7 | 1.4; 30 | 0.2; 62 | 0.2; 61 | 0 |
| **All** | **26; 741** | **22; 480** | **45; 730** | **44; 537** | **60; 783** | **61; 861** | **4; 6; 9** |

| Share of the cores' time under load, %, on the median machine | Hence | Other work | Idle | Taken by the host | Packets out a second |
|---|--:|--:|--:|--:|--:|
| Serving, before; after | 42; 37 | 16; 16 | 29; 37 | 13; 12 | 21,700; 20,300 |
| Storage | 21; 24 | 17; 18 | 44; 40 | 19; 17 | 9,300; 11,200 |
| Drivers | 25; 24 | 13; 15 | 47; 40 | 15; 19 | 7,900; 7,500 |

Stores cost more in the second run, and the slowest commits took three times as long. The harder data and the restart may explain both, as ledgers share those machines, but that was not shown.

## What stands in the way

- **Round trips.** A read that hits makes two, and a cold page three or four. Each takes 6 to 14 ms here, and 2 when the machines are idle. Computing is under 0.2 ms of any request.
- **The hosts.** Four fifths of the slowest reads' time is outside the gateway. In every window of the second run, drivers sent 1% of their requests over 23 ms late, which alone breaks the limit of 20. These machines cannot show that limit, whatever Hence does.
- **The lease's probe** is 6 of a typical read's 22 ms. Only [a trusted balancer's clock](../../docs/operate/paused-machines.md) avoids it and keeps the promise.
- **A cold page** still fetches 13 keys in two trips.
- **CPU.** Executors take 106 µs here, and a third of that on one machine. [Their profile is flat](../what-is-left-in-an-executor.md).
