# Seventy-five minutes at 25,500 requests/s

**The limits were not held: 406 of 900 windows missed them, and 1.1% of reads were refused.** None of 114 million answers was wrong, no write was refused, and an executor was killed every 20 s.
CPU a request rose by a quarter in the first hour. It and memory were level for the last 15 minutes, but by then 7.6 of the 8 cores were busy, so CPU had little room to rise.

A [later run](seventy-five-minutes-again.md) had default settings. This one was `scripts/hold 25500 --threads 4 --pin`, with a `quick` build of 4ec6dd27, over HTTP/2. The host's other 20 cores and its disk were busy with builds and tests, at a load of 50 to 400. A request cost 236 µs from the start, against
about 180 over HTTP/1.1 on a quiet host. The run had priority on its own cores. The driver was the limit in 25 windows.

| What was bent | |
|---|---|
| The rate | It is 70% of 36,400, and 64% of [the top rate](top-rate-undivided.md) that was then found |
| Users | 300,000, for want of disk: 8.8 present for each request a second, not 27. So each one's hides, blocks and unfollows pile up three times as fast |
| Cold pages | The absent users lasted for a minute, and only 18% of cold pages missed the cache |
| Sizes | 512 MB of cache and 102 MB of memos for each machine, so that they fill. With the defaults they would still have been growing. Each store had 3.1 GB of disk |

| From minute | CPU µs for a request offered | Executors | Gateways | Stores | Caches | MB: caches and memos | Storage nodes | Serving nodes | Executors | Disk, GB | Windows over, of 60 | Refused |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 236 | 99 | 57 | 26 | 20 | 1,508 | 1,264 | 52 | 51 | 6.3 | 2 | 0 |
| 10 | 254 | 115 | 54 | 30 | 20 | 1,800 | 1,621 | 56 | 48 | 9.1 | 3 | 0 |
| 20 | 267 | 123 | 53 | 35 | 21 | 1,806 | 1,741 | 59 | 49 | 12.5 | 22 | 0 |
| 30 | 258 | 123 | 50 | 32 | 20 | 1,810 | 1,881 | 60 | 45 | 12.7 | 28 | 763 |
| 40 | 259 | 125 | 50 | 31 | 21 | 1,809 | 1,950 | 62 | 46 | 13.5 | 0 | 0 |
| 50 | 282 | 132 | 52 | 38 | 24 | 1,817 | 2,075 | 68 | 50 | 14.1 | 42 | 176,633 |
| 60 | 298 | 138 | 53 | 43 | 26 | 1,825 | 2,259 | 73 | 50 | 14.5 | 54 | 196,013 |
| 65 | 298 | 138 | 53 | 42 | 26 | 1,826 | 2,283 | 75 | 51 | 15.2 | 56 | 267,907 |
| 70 | 296 | 139 | 53 | 41 | 26 | 1,811 | 2,281 | 76 | 52 | 15.0 | 59 | 164,469 |

Each row is five minutes. Controllers stayed at 17 to 20 MB.

- **Storage nodes stop growing after an hour,** when the first receipts expire. Serving nodes' heaps still gained 0.3 MB a minute at the end, which we did not trace.
- **Executors get 40% dearer.** In a profile at minute 22 the interpreter and the reading of cards' fields had grown most. That is the app's filtering, which a user with empty filters skips.
- **Stores get 55% dearer,** and caches 30%. We did not trace those. Feeds grow towards their 200 entries, and the data outgrows the cache.
- **The [stall every 120 s](thirty-minutes-at-seventy-percent.md) did not show** in the waits for a core of the first 20 minutes, nor in two profiles across such moments. The host did stop a core for 10 to 44 ms in most seconds of one of those. Its cause is still unknown.
