# Seventy-five minutes at 28,000 requests/s

**The rate was held, but not the limits: 200 of 900 windows missed them,** and 0.025% of reads were refused. None of 126 million answers was wrong, no write was refused, and 224 executors were killed.
CPU a request was level from minute 40, and heaps from minute 60. **Caches were still growing**, far below their default limit.

This is the only run: `USERS=700000 scripts/hold 28000 --threads 4 --pin`, with a trained build of fa4691e3, default settings and HTTP/1.1. That is 70% of [the top rate](top-rate-undivided.md).
The cluster had eight cores and the driver four, at a raised priority. The machine's other 20 cores were busy with builds throughout. A request cost 196 µs from the start, against 138 at the top rate on a quiet host.

| What was bent | |
|---|---|
| Users | 700,000 and not 952,000, for want of disk: 20 present for each request a second, not 27. There was no archive |
| Cold pages | The absent users lasted for 100 s, so only 4.7% of cold pages missed the cache. To last they would have to be 6.3 million |

| From minute | CPU µs a request | Executors | Gateways | Stores | Caches | The driver's | MB: caches and memos | Storage nodes | Serving nodes | Executors | Disk, GiB | Waited, s | Windows over, of 60 | Refused |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 196 | 80 | 45 | 24 | 19 | 70 | 3,648 | 1,722 | 57 | 52 | 12.1 | 96.5 | 26 | 0 |
| 5 | 196 | 81 | 45 | 25 | 17 | 70 | 4,471 | 1,974 | 58 | 43 | 14.1 | 35.0 | 27 | 0 |
| 10 | 190 | 81 | 43 | 24 | 16 | 67 | 5,752 | 2,101 | 59 | 51 | 15.4 | 12.6 | 11 | 0 |
| 15 | 200 | 85 | 44 | 25 | 16 | 72 | 6,639 | 2,262 | 66 | 59 | 17.5 | 68.3 | 33 | 27,113 |
| 20 | 206 | 88 | 45 | 29 | 16 | 71 | 7,435 | 2,393 | 66 | 49 | 18.8 | 7.4 | 17 | 0 |
| 25 | 204 | 89 | 45 | 26 | 15 | 70 | 7,781 | 2,589 | 65 | 50 | 20.9 | 16.1 | 36 | 815 |
| 30 | 165 | 73 | 38 | 19 | 12 | 59 | 8,052 | 2,684 | 65 | 47 | 22.8 | 2.1 | 0 | 0 |
| 35 | 178 | 80 | 40 | 23 | 13 | 63 | 8,342 | 2,750 | 65 | 44 | 24.3 | 1.3 | 0 | 0 |
| 40 | 195 | 89 | 43 | 24 | 14 | 66 | 8,640 | 2,838 | 65 | 46 | 26.2 | 1.8 | 0 | 0 |
| 45 | 193 | 87 | 42 | 25 | 13 | 66 | 8,950 | 2,893 | 65 | 45 | 27.6 | 2.5 | 2 | 0 |
| 50 | 203 | 93 | 44 | 26 | 15 | 68 | 10,094 | 3,041 | 66 | 49 | 29.6 | 11.2 | 11 | 0 |
| 55 | 191 | 88 | 41 | 26 | 13 | 63 | 10,355 | 3,240 | 67 | 47 | 31.7 | 0.6 | 0 | 0 |
| 60 | 200 | 92 | 43 | 26 | 13 | 68 | 10,529 | 3,234 | 68 | 48 | 20.9 | 20.4 | 12 | 0 |
| 65 | 195 | 93 | 43 | 20 | 14 | 67 | 10,624 | 3,271 | 68 | 45 | 22.8 | 26.9 | 24 | 0 |
| 70 | 173 | 83 | 38 | 18 | 12 | 58 | 10,829 | 3,242 | 67 | 48 | 23.8 | 0.6 | 1 | 0 |

The driver does nearly the same for every request, so its CPU shows the host's speed. "Waited" is how long the cluster's cores waited for the host.

## The limits

Over the run p99 was 20.4 ms for reads and 34.8 for writes. In the median window it was 9.5 and 24.2.

| Minutes in which the cores waited | Windows | Over the limits |
|---|--:|--:|
| Under 0.5 s | 360 | 3 |
| Up to 3 s | 240 | 37 |
| More | 300 | 160 |

So most misses came with the host's delays, but **a quiet host might not pass either.** In those three windows writes had 57 to 65 ms. Two fell in minutes with a large merge, and the third just before one.
Stores that are loaded together fill their tiers together, so all six merge at once every 12 minutes, on the disk that the ledgers sync to. That is the likely cause, and it was not tested.

This machine's kernel pages out files that have been idle for 60 s (DAMON). Its thread took up to 6% of one of the cluster's cores. It may be behind the [stall every 120 s](thirty-minutes-at-seventy-percent.md) of an earlier run.

## What grows

Against the driver's CPU, a request was 6% dearer in the last five minutes than in minutes 5 to 10.

- **Executors get a quarter dearer, and had not stopped.** The benchmark only ever adds hides, blocks and unfollows, so ever more pages are filtered. Between profiles at minutes 11 and 71, in which gateways cost the same, they gained 14 µs:
  about 5.5 in reading fields of memos' results, 2.4 in the interpreter, and 2.3 in looking up memos and rows.
- **Stores rise and fall.** They were 15% dearer by minute 60, with up to 15 runs each. They then rewrote their rows, which took 33 µs a request for a minute and freed 12 GiB. After that they cost less than at the start.
- **Caches get cheaper,** as misses fall from 0.14 keys a request to 0.08. They still gained 65 MB a minute at the end, since each new post is kept until `--cache-mb` is reached.
- **Storage nodes stop growing after an hour,** when the first receipts expire.
- **No leak was found in serving nodes.** They gained 7 MB in the minute of the first refusals and kept it, and 2 MB in the next 55 minutes. In a small cluster with a counting allocator,
  a node's live bytes went from 5.8 to 6.1 MB in six minutes and 150 kills, while its resident heap went from 11 to 16. So the growth is mostly what the allocator keeps.

In [the run before](seventy-five-minutes.md) stores got 55% dearer and caches 30%. That did not recur. Its small caches, its fewer users or its overload may have been the cause, and we did not tell them apart.

## Finding a field sooner

Since this run, a field of a memo's result is searched for 16 bytes at a time (67f0dba4), where each earlier field was stepped over. **It gains little.**

| `quick` builds, on a busy host | Before | After |
|---|--:|--:|
| A page with no filter, µs (`cargo bench -p hence-bundler`, the least of seven turns) | 12.5 | 12.5 |
| With an unfollow | 17.6 | 17.8 |
| With a block | 23.0 | 21.8 |
| With all three filters | 34.9 | 32.6 |
| Finding fields, as a share of an executor's profile, in two clusters side by side | 2.5% | 1.8% |

The rest of a filter's cost is spread over the interpreter, its calls and its new strings. A short cut for the appends of `Array.filter` would save about 0.4 µs a page by the profile, and was not built.
