# Thirty minutes at seventy percent

**The limits were not held: 10 of 360 windows of 5 s missed them.** Nine of those came with a stall that seems to be the virtual machine's own, and one with a fold.
No answer of 45 million was wrong, refused or lost, while 450 executors were killed. This is the only run that was made.

It is of d5fef9e: a local cluster with default settings and six executors on eight cores, and `hence bench` on eight others. The rate was 25,000 requests/s, which was
*taken* to be 70% of the top rate; that had not yet been found. It kept 4.4 to 5 of the cores busy. Pages were turned over, caches were warmed, and an executor was killed every 4 s.

```
hence bench run --users 1350000 --absent 0.5 --posts 1 --rate 25000 --warm-up 30 --seconds 1800 --window 1 --threads 6
```

There were 100 follows each, and 27 present users for each request a second. Two things were bent, for want of disk. There was no archive. And **the absent users
lasted for only the first 510 s**, so 37% of cold pages missed the cache, and not all. While they lasted, a request cost stores and caches about 12 µs more, and cold pages' p99 was 12 ms.

| ms | Median | p99 | p99.9 | The median window's p99 | The worst window's | Limit |
|---|--:|--:|--:|--:|--:|--:|
| Reads | 2.3 | 8.3 | 32 | 7.3 | **64** | 20 |
| Writes | 9.3 | 19.2 | 55 | 17.5 | **75** | 50 |

Barriers' p99 was 25 ms, and visibility's 14. [Every window is listed](thirty-minutes-at-seventy-percent.csv), with the CPU time of its background work.

## The windows over the limits

| At s | Reads' p99 | Writes' | Cause |
|---|---|---|---|
| 45, 285, 525, 765, 1005, 1245, 1485, 1725 | 56, 54, 45, 22, 28, 64, 46, 24 | 65, 63, 62, 40, 47, 75, 66, 43 | The machine's stall |
| 1605 | 44 | 60 | The same |
| 1670 | 23 | 25 | One second, with a p99 of 47 ms, in which a store folded. The driver was on time. Why this fold showed is not known |

**Something stalled the machine every 120 s**, in seconds 46, 166, 286 and so on, and mostly for longer every second time. The driver, on its own cores, then sent up to 77 ms late. No store was folding or
merging in any of those 15 seconds. Each had a kill, but so did 435 others.
The stalls fell on whole multiples of 120 s since the machine's boot, and Hence has nothing with that period. The kernel used about 0.6 s more CPU in those seconds. Of four unrelated processes
that only slept, two were held up for 25 and 37 ms at one such moment, one of them on a core that the run did not use. But with the cluster stopped, two more saw nothing at the next two. So the timer is the machine's,
its cost may depend on what is running, and we did not find what it does. **A run on another host is needed to show that Hence holds the limits without it.**

## Background work

Stores have no metric for folds or merges, so a second is classed by the CPU time of their threads. The seconds of the stalls are left out. All six stores share the eight cores and one disk.

| During | Seconds | Reads' p99 | In the worst second | Writes' p99 | In the worst second | Seconds over the limits |
|---|--:|--:|--:|--:|--:|--:|
| Nothing | 700 | 7.3 | 19 | 17.7 | 32 | 0 |
| Of those, just after a kill | 162 | 8.0 | 19 | 18.9 | 32 | 0 |
| A fold | 360 | 8.6 | 36 | 19.7 | 38 | 2 |
| All stores' scrubs | 382 | 7.6 | 28 | 18.2 | 36 | 4 |
| Those, and a fold | 191 | 9.5 | 47 | 20.2 | 37 | 6 |
| A short merge | 127 | 8.4 | 16 | 19.6 | 42 | 0 |
| A merge of 3 s or more, on up to three stores at once | 25 | 13.4 | 45 | 26.1 | 42 | 4 |
| *In three more minutes, with all stores scrubbing* | | | | | | |
| No copy or purge | 44 | 7.6 | 15 | 18.2 | 26 | 0 |
| A wiped store's refill: 4 GB in 13 s, and then a range for its neighbour | 17 | 14.3 | 35 | 23.7 | 37 | 2 |
| A purge on one or two stores | 30 | 8.6 | 14 | 20.5 | 33 | 0 |
| A purge on three or more | 56 | 14.1 | 49 | **79** | **154** | 17 |

Folds, scrubs and short merges add 2 ms at most. Long merges and a copy double reads' p99, and their windows kept the limits, though narrowly: the worst were 19.5 and 16.8 ms.
The host also took one or two cores in the worst seconds of the long merges.

**Purges on several stores of one disk break the limits**, in 7 of 18 windows, one of which also had the machine's stall. By default a store sweeps twice a day at times of its own, and none was seen to in the half hour. So we lowered `--purge-after-s` to 3,600,
which began up to four at once. They wrote 200 to 490 MB/s, and while writes were slow a write to the disk took 1.4 to 3.2 ms and not 0.3. The likely cause is that
[the budget](../one-background-budget.md) belongs to a process: each store sees the others' use of the cores, but allows itself a queue of its own at the disk. A machine with one store would not have that. It was not tried.

## CPU and memory

| From minute | CPU a request, µs | Executors | Gateways | Caches | Stores, serving | Folds, merges and scrubs | Relays | Ledgers | Memory, GB | Of which caches | The machine's other 16 cores |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 0 | 188 | 78 | 38 | 21 | 24 | 6 | 11 | 8 | 5.3 | 2.5 | Busy |
| 2 | 177 | 74 | 36 | 20 | 22 | 5 | 10 | 8 | 6.0 | 3.0 | Busy |
| 6 | 193 | 86 | 37 | 21 | 22 | 6 | 11 | 8 | 7.5 | 4.1 | Idle |
| 10 | 181 | 85 | 37 | 16 | 15 | 7 | 10 | 8 | 8.2 | 4.6 | Idle |
| 14 | 182 | 87 | 37 | 16 | 15 | 7 | 10 | 8 | 9.0 | 5.0 | Idle |
| 20 | 184 | 89 | 37 | 16 | 14 | 8 | 10 | 8 | 9.7 | 5.5 | Idle |
| 24 | 194 | 96 | 39 | 17 | 15 | 6 | 10 | 8 | 9.9 | 5.9 | Busy |
| 28 | 196 | 97 | 38 | 16 | 15 | 8 | 10 | 8 | 10.4 | 6.2 | Busy |

Each row is two minutes. Memory is heaps and shared memory at their end.

**Executors still get a quarter dearer**, or a fifth if gateways are the measure of the host's speed. Half of that comes in the first six minutes. We had
[expected a tenth](../one-walk-for-json.md#why-executors-get-dearer) from hides and blocks; this run does not tell the cause.

**Memory did not level off.** Caches were far below their limit, and still grew by 80 MB a minute. Storage nodes went from 1.9 to 2.9 GB, and their disks from 23 to 33 GB.
