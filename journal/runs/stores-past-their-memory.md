# Stores that hold over four times their memory, under the evening's traffic

A `quick` build from just after da6686fb ran one serving node and three storage nodes, with 200,000 users and 5% cold pages. The cache was warm. No answer was wrong.

Each store held 1,080 MB, with `--store-memory-mb 100`. The one in the cache's zone took nearly all reads, and its whole node had a heap of 136 MB. Once a second, a script dropped random pieces of each store's files from
the kernel's cache, down to 85 MB. So it held **4.9 times its memory**. The kernel would choose better what to drop, but the virtual disk's host may have cached the files.

The cluster and its driver shared two cores of a crowded host, at 2,500 requests/s. These ran in turn, for 20 s each, and nothing was refused:

| | Stores and relays, µs a request | Keys read by workers | KB read a request | Cold pages' median, ms | Reads' p99 |
|---|--:|--:|--:|--:|--:|
| All cached | 46 | 0.2% | 0 | 7.7 | 34 |
| **4.9 times its memory** | **87** | 86% | 2.7 | 7.3 | 19 |
| All cached | 54 | 0.5% | 0 | 9.4 | 34 |

**It costs about 37 µs a request, or a tenth of the whole.** That is an upper bound, as the stores also wrote twice as much in that run. The serving thread went from 8% to 9%.
**The latencies say only that the host's noise was larger than the effect.**

An earlier try at 8,000 requests/s on five cores was spoilt by a build that ran on them. Its stores took 38 µs a request at about 3.6 times their memory, and 26 with all cached.
