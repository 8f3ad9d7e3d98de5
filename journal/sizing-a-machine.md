# Sizes from the machine, and an executor for each core

**Problem.** With default settings, three 8-core machines missed the limits at 10,000 requests/s in all. Their caches were 256 MB, where
250,000 users take about 0.9 GB, and the scaler ran 8 executors on 24 cores.

## Memory

Larger constants would suit no two machines, so each node goes by its own memory: [the shares](../docs/operate/sizes.md). They were reasoned
from what had been given by hand (3 GB for a store on 16 GB, 12 GB of cache on 32), and not searched for.

We feared that a cache with a large limit would keep garbage. It does not: dead rows are cleaned at a quarter of the live ones, whatever the limit.
Rows and memos that nobody reads any more do stay until the limit is reached. A store keeps at most `--history-s` of records.
A machine may run thousands of executors, so the cache server, which knows their number, divides one budget among their memo tables.

In an independent check at 5,000 requests/s with 170,000 users, on a busy host of 125 GB, the cluster ended with 2,828 MB and the Redis peer with 7,104. One run each.

## Executors

[The first scaler](scaling-by-cpu-time.md) aimed at 65% of a core for each executor, because each then had a cache of its own and a share of the
calls. Now the cache is the machine's, and gateways pack calls onto as few executors as they need. A spare costs a few megabytes.

| Option | Verdict |
|---|---|
| Every core, at the first call | An app with one call a minute would have 64 processes on a large machine |
| Every core, above some load | A threshold, beside the rule for doubling |
| **Room for eight times the load** | One constant in place of two. One full executor becomes eight at the next reading |

A count for the whole fleet could also leave the machine that gets the calls without an executor. So a gateway's demand names its machine, the
scaler keeps a need for each, and the plan gives slots first to machines that have calls and none, then to those that need more, and then by crowding.
With `--routing global` nothing packs calls, so at a low load they are now spread over more executors, in smaller batches. That cost was not measured.

From no executor and cold caches in one step, on 8 cores of a quiet host, one run each:

| Serving machines, users | Requests/s | Executors at the end | |
|---|--:|--:|---|
| 1, 40,000 | 42,000 | 8 | The first 2 s were not recorded. After them nothing was refused, and reads' p99 was at most 11 ms |
| 3, 300,000 | 35,000 | 9 | 39,410 were refused in the first 5 s, when answered reads had a p99 of up to 1.2 s. The limit held from 8 s on |

The second is a miss against the aim that no read waits 500 ms. Misses still went through relays then.
