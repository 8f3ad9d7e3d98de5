# Top rates on one machine

The top rate is the highest at which a fresh, full run of the yardstick passes in two tries of three. The system had 8 cores, and Hence its default settings.
The peer is the yardstick's `redis`, with Redis 7.0.15 and Node 20.20.2. **No run had an anomaly.**

| Requests/s | Top rate | Against the peer's best | Floor, goal | |
|---|--:|--:|--:|---|
| The peer, `evening.json` | 18,000 | | | Passed twice, and failed twice at 19,800 |
| Hence, `evening.json` | 45,500 | 2.5 | 3, 4 | **Both missed.** Passed twice, and failed twice at 50,000. It is of 6378d64 |
| Hence, `steady.json` | At least 32,000 | 1.78 | 1.75, 3 | The floor is met. Two passes, and one failure on a disturbed host. No higher rate was tried |
| The peer, `steady.json` | Not found | | | It failed its one try at each of 10,000, 9,100 and 8,200, on a shared host |

On `steady.json` at 10,000 requests/s, Hence ended with **3,254 MB** and the peer with **12,171 MB**.

Times below are in ms. *Reads* are the median, the p99 and the worst window's p99, and *writes* the last two. *Bad* counts the windows of 5 s that broke a limit, of 18.
*Waited* is the seconds for which all 32 virtual cores waited for their host, over the whole run. Rows are in order, and nothing else ran on hosts A and B.

## Host A: 6378d64, a driver of 23 threads

| System | Workload | Rate | | Bad | Reads | Writes | CPU µs | MB | Waited |
|---|---|--:|---|--:|---|---|--:|--:|--:|
| Peer | evening | 18,000 | **Pass** | 0 | 3.8, 14.3, 17.5 | 39, 49 | 318 | 4,218 | 0.8 |
| Hence | evening | 60,000 | Fail | 16 | 155,931 refusals | 66, refused | 133 | 4,394 | 4.3 |
| Peer | evening | 19,800 | Fail | 1 | 4.0, 14.3, 18.9 | 39, 59 | 297 | 4,235 | 0.6 |
| Hence | evening | 55,000 | Fail | 14 | 6.6, 37.1, 56.2 | 40, 46 | 135 | 4,164 | 1.2 |
| Peer | evening | 18,000 | **Pass** | 0 | 3.6, 13.5, 17.1 | 38, 44 | 315 | 4,215 | 0.7 |
| Hence | evening | 50,000 | Fail | 2 | 4.5, 15.8, 21.7 | 27, 31 | 136 | 3,740 | 0.9 |
| Peer | evening | 19,800 | Fail | 2 | 4.5, 16.1, 20.9 | 43, 54 | 302 | 4,241 | 0.9 |
| Hence | evening | 45,500 | **Pass** | 0 | 3.9, 10.9, 13.8 | 23, 29 | 140 | 3,590 | 0.7 |
| Hence | evening | 45,500 | **Pass** | 0 | 3.9, 10.4, 15.5 | 22, 24 | 140 | 3,579 | 0.6 |
| Hence | evening | 50,000 | Fail | 8 | 4.8, 18.9, 24.9 | 28, 33 | 140 | 3,905 | 1.4 |

At 50,000 Hence kept 7 of the 8 cores busy, so here the limit was CPU. Executors took 62 µs a request, and gateways 35.

## Host B: 05e4a60

Rings and the last huge pages [had been removed](../what-each-mechanism-earns.md) by then. On `evening.json` the driver had 9 threads, to see whether waking 23 had cost the gateways.
On `steady.json` it had 23. **The host became busy during the sixth run**, and stayed so. The last five rows say little about either system.

| System | Workload | Rate | | Bad | Reads | Writes | CPU µs | MB | Waited |
|---|---|--:|---|--:|---|---|--:|--:|--:|
| Hence | evening | 54,000 | Fail | 13 | 6.1, 31.0, 47.0 | 38, 52 | 133 | 2,812 | 0.6 |
| Hence | steady | 32,000 | **Pass** | 0 | 3.6, 10.9, 14.6 | 21, 25 | 190 | 9,325 | 3.2 |
| Peer | evening | 19,800 | Fail | 1 | 4.4, 15.8, 20.1 | 42, 50 | 291 | 4,245 | 0.5 |
| Hence at d5fef9e | evening | 54,000 | Fail | 4 | 4.6, 17.5, 24.0 | 27, 31 | 125 | 4,108 | 0.3 |
| Hence | evening | 49,500 | Fail | 3 | 4.3, 16.5, 24.9 | 26, 34 | 135 | 2,501 | 0.3 |
| Hence | steady | 32,000 | Fail | 16 | 40,401 refusals | 61, 174 | 211 | 9,400 | **143** |
| Peer | evening | 19,800 | Fail | 15 | 8.2, 32.3, 47.0 | 71, 90 | 301 | 4,246 | **30** |
| Hence | evening | 45,000 | Fail | 11 | 4.7, 30.4, 47.0 | 38, 49 | 150 | 2,379 | **16** |
| Hence | evening | 41,000 | Fail | 10 | 4.9, 33.6, 63.3 | 43, 66 | 160 | 2,287 | **24** |
| Hence | evening | 41,000 | Fail | 11 | 4.1, 28.7, 65.8 | 36, 74 | 155 | 2,191 | **5.5** |

So 05e4a60 has no passing run on `evening.json`. The smaller driver took 7 µs off the gateways, and did not change the verdict near 50,000.

**d5fef9e, which still has rings and executors' huge pages, took 6% less CPU at 54,000 than 05e4a60**, with little over half the p99 and 1.3 GB more memory.
That is one run each, twelve minutes apart, and other commits lie between them. But the two were removed as worth 2.4% together, so it should be repeated.

The third try on `steady.json` at 32,000 was made later, by itself, on another such host and at e8899ac. It **passed**. Reads took 3.4, 10.0 and 13.0 ms, writes 21 and 24, and a request
183 µs of CPU. The cores waited 1.4 s.

## Host C: shared

Other work ran on 16 of its cores and on its one disk, which can fail a window. The driver had 7 threads. Hence's run shared its own cores too, and was made only for its memory.

| System | Workload | Rate | | Bad | Reads | Writes | CPU µs | MB |
|---|---|--:|---|--:|---|---|--:|--:|
| Peer | steady | 10,000 | Fail | 4 | 4.5, 24.5, 48.0 | 60, 94 | 434 | 12,171 |
| Hence at 05e4a60 | steady | 10,000 | Fail | 7 | 2.2, 11.1, 64.5 | 70, 129 | 249 | 3,254 |
| Peer | steady | 9,100 | Fail | 3 | 3.2, 18.2, 24.9 | 46, 69 | 456 | 11,273 |
| Peer | steady | 8,200 | Fail | 5 | 3.2, 16.8, 32.3 | 47, 102 | 512 | 10,311 |

### While looking for causes

These led to [three fixes](../purging-off-the-serving-threads.md). Most were under a profiler. The same work cost a quarter less on this host than on A and B (executors 43 µs against 62),
and we do not know why. The peer was not run on `evening.json` here, so **the pass at 58,000 gives no ratio**.

| Hence | Workload | Rate | | Bad | Reads | Writes | CPU µs | MB |
|---|---|--:|---|--:|---|---|--:|--:|
| 4094c78 | evening | 58,000 | Fail | 6 | 4.4, 18.9, 53.0 | 30, 66 | 108 | 4,023 |
| 4094c78, with the driver up to 49 ms late | steady | 36,000 | Fail | 8 | 3.4, 29.2, 122 | 39, 134 | 147 | 13,361 |
| f8eafb6, the change of 9644cdb and a trial allocator, on cores that were full of other work | evening | 25,000 | Fail | 18 | 57,522 refusals | | 134 | 3,333 |
| The same, on quiet cores | evening | 58,000 | Fail | 4 | 4.0, 18.2, 43.4 | 29, 55 | 102 | 4,560 |
| That allocator off, and executors on small pages | evening | 58,000 | Fail | 3 | 4.3, 18.5, 69.9 | 29, 62 | 109 | 3,955 |
| That allocator off | evening | 58,000 | Fail | 2 | 3.7, 13.2, 37.8 | 25, 46 | 100 | 4,083 |
| The same, with fat LTO, at once with the next and on the same cores | evening | 24,000 | Pass | 0 | 3.2, 10.0, 16.1 | 21, 32 | 128 | 2,710 |
| The same, with thin LTO | evening | 24,000 | Pass | 0 | 3.3, 10.9, 17.5 | 22, 39 | 133 | 2,797 |
| db5f3c9 and the changes of 9644cdb to d5fef9e | evening | 58,000 | Fail | 4 | 3.8, 16.5, 26.0 | 25, 34 | 100 | 4,061 |
| The same, with executors on small pages | evening | 58,000 | **Pass** | 0 | 3.7, 10.4, 13.2 | 21, 23 | 98 | 3,924 |
| On huge pages again, while a test suite used the disk | evening | 64,000 | Fail | 16 | 7,913 refusals | 279, 496 | 99 | 4,472 |
