# The scaling scenarios, against their goals

Each is a command of `scripts/scenario`. [Scaling](../../docs/internals/scaling.md) has the present behaviour. [The latest runs](final-seeds-and-scale.md#the-scenarios-of-scale) have a page of their own.

Unless it says otherwise, a figure is from one run on one 32-core machine, over loopback. *Quiet* means that nothing else
ran. *Shared* means 16 cores of a machine with a load average of 30 to 100, so those times are rough.

## An evening, played fast

The rates on this page that come from `hence bench`, the evening's among them, had few users and no cold requests, so nearly
everything was cached. They have not been measured again with [today's benchmark](../../docs/internals/benchmark.md).

`scripts/scenario evening --rate 40000 --seconds 90 --plot evening.svg` (quiet, edbf3c1)

![Load, executors and p99 over 90 s](evening.svg)

Murmurline with 10,000 users, every answer checked. No request was refused or lost. One second of the
90 missed the limits, with a p99 of 62 ms for reads and 71 ms for writes, and we do not know why; in the
others it was at most 9.2 and 28.3 ms. The five executors at the start are left from loading the data. The scaler now keeps more spares than in this run.

## From zero, steps and overload

| Command | Measured | Goal |
|---|---|---|
| `wake` (quiet, edbf3c1) | First answer: median 6.0 ms, worst 7.1 ms of 20. Back to zero 2.0 s later, with `--idle-s 1` | 100 ms |
| `wake` (shared, 05e4a60, three runs, data in memory) | Medians of 8.7, 9.4 and 8.6 ms, and the worst of all 60 took 13.6 ms. Back to zero as before | The same |
| `evening --shape step --seconds 24 --rate 16000` (quiet, edbf3c1) | 1 executor became 4. Reads' p99 was 193 ms in the first second and 2.9 ms in the next. Nothing was refused | Within limits in 5 s |
| The same with `--rate 40000` | 3 became 14, and later 10. In the first second 985 requests were not served; in the next, reads' p99 was 3.2 ms | The same |
| `rollout` (shared, a57d505) | 100 deploys under ten-function requests: none of 61,993 failed or mixed two versions | None |

Beyond capacity (shared, a57d505; `hence bench` against `--max 1`): offered 16,000 requests/s, one
executor served 15,572 to 16,040. Offered 32,000, it served 15,157 to 20,002 and the rest were refused
or, for 18,517 of them over the run, never sent by the driver. Each gateway's memory peaked at 29 MiB.

## Jobs

`scripts/scenario jobs --seconds 5`, in a quick build, with the cluster (three storage nodes and three executors) and its clients on 6 cores of a shared host. Each job adds 1 to a counter.

| | Measured | Goal, on 8 cores |
|---|---|---|
| 20,000 a second, with no `at` | They begin 17 ms after their request at the median, and 49 ms at p99 | 100 ms at p99 |
| The same, with `at` | 5 ms late, and 140 ms at p99. That was 8 and 9 ms in two runs of an earlier build, on a less busy host | The same |
| A backlog | 49,000 a second | |
| A busy executor, with a backlog of jobs that cost what its calls do | 945 calls and 97 jobs a second | A tenth for jobs |
| Scheduling ten million for the next day | 66 s. A quarter of a minute later the cluster still used 1.7 cores, against 0.4 at rest | They cost nothing |
| 20,000 a second with `at`, just after that | 91 ms late, and 775 ms at p99 | 100 ms at p99 |
| `hence jobs`, with those waiting | 4.6 s | |

## Erasing

`scripts/scenario erasing`, in the same setting, with one client.

| | Measured | Goal |
|---|---|---|
| A barrier that clears a set of a million, and a read of its size | 9 ms at the median of three, and 10 ms at worst | 50 ms |
| A page of 50 from anywhere in such a set | 1.3 ms at the median, and 1.1 ms in reverse | |
| A backlog of a million expiries, until the newest 10,000 have gone | 265,000 a second | |

## Live queries

`scripts/scenario watches`, in a quick build, with the cluster (three gateways, executors and storage nodes) and its clients on 6 cores of a shared host. Each of 100,000 watches has a counter of its own, and 2,000 of
those are written each second. Times run from sending the write until its watch shows it. The goal is 100 ms at p99, on 8 cores.

| | A call for each watch | `--batch 50 --rate 200` |
|---|---|---|
| Median, p99 | 10 ms, 27 ms | 12 ms, 28 ms |
| The same, while a deploy has them all run again | 10 ms, 168 ms | 11 ms, 164 ms |
| The cluster's whole CPU for each write | 0.8 ms | 6.9 ms |
| Cores in use while they are idle, and with no watches | 0.41, 0.32 | 0.38, 0.35 |
| Functions run while they are idle | 0 | 0 |

A wait that has just run for the deploy may not run again for 250 ms.

## Metadata bloat

`scripts/scenario bloat` (shared, a57d505): 10,011 executors came and went in 90 s, and made 164,068
writes to the same keys. Each was counted once.

| Bytes in a store's row beyond the 200-byte value | One writer | 10,011 writers |
|---|---|---|
| Register | 14 | 14 |
| Counter, with its count | 19 | 19 |
| An element of a set that each write adds a new member to | 10 | 10 |
| A set whose one member every write adds | 15 | 15 once folded; 196 at the peak |

The peak is a stamp for each concurrent add, so it grows with the rate of adds to that one member and
not with the executors. Tokens were 39 characters at the median and 60 at most.

A row then named its family too, which its key now does. With `--small` (201 writers) a register's row is now just its value, so it shows 0, and a counter's has 9 bytes. The sets' are as above.

## Snapshot gaps

`scripts/scenario gaps` (quiet, edbf3c1): requests read or raise ten counters, each in a function on
the executor that its name maps to, and all ten must be equal. Of 40 executors, one was killed 3,000
times in 79 s, each time with a request in flight that was routed through it (18,595 in all).

None of 526,937 requests failed or saw a torn snapshot, and all 131,874 writes counted exactly once.
The p99 was 6.5 ms for reads and 12.8 ms for writes, and the slowest request took 28.6 ms.

## Scale-down races

`scripts/scenario shrink`, with the same checked requests. The first of the two shared runs kept its data in memory.

| | Quiet, edbf3c1 | Shared, 05e4a60, two runs | Goal |
|---|---|---|---|
| 0 to 3,000 executors listening | 0.62 s | 3.7 and 1.7 s | 60 s |
| Idle, after 6,000 ten-function requests: proportional set size | median 1.5 MiB, largest 1.6 MiB | median 1.7 MiB, largest 2.9 MiB | 15 MB |
| Idle: CPU of all 3,000 | 0.11 cores (and 0.46 for the other 17 nodes) | 0.09 and 0.16 cores (0.44 and 0.47) | 2 cores |
| 3,000 to 300 | 15.1 s | 9.9 and 10.4 s | 60 s |
| 12 storage nodes to 6, at the same time | 39.2 s | 31.6 and 31.7 s | |
| Requests failed or wrong | none of 64,045 | none of 52,206 and 51,010 | none |
| Short requests' p99, for reads and for writes | 45 and 49 ms | about 100 and 113 ms | |

Some 200 to 300 requests in each run computed for about 1.5 s. On a steady fleet of 40, the quiet p99s were 6.5 and 12.8 ms.
The later build has not been run on a quiet host, so we cannot say how much of its longer times is its own.
The scenario's app is tiny: larger code and fuller caches take more memory.

## Storage

`scripts/scenario storage` (shared, a57d505), with caches off so that reads go to the stores: 6 nodes
became 24, all serving, in 1.2 s, and 6 again in 32.0 s. None of 45,103 requests failed, and `hence
verify` passed. There were at most 20,000 small keys, so this shows that moves are safe, not how fast a
full store copies. A drained store stays until running requests can no longer need it.

## Spare stores

One run by hand, with real processes on one machine: three stores and three spares (`hence join --spare`), made with
`--store-operations 1500` so that `hence bench` at 4,000 requests/s would crowd them. Within 10 s of the load's start the
spares were in use, and 4 ranges had split into 34. They were drained again within 90 s of that start, the load having
run for 40. No request failed or was retried, and `hence verify` passed. An end-to-end test brings spares in and out by disk use.

## Many nodes on one machine

`scripts/many-nodes` grows a cluster of real processes to 158 nodes and 423 executors, which takes about 10 s. Under `hence-check record`, it then kills a ledger's leader and the leading controller, freezes a zone, and
shrinks to a tenth of the executors. **Six cores and a development build are too few.** They are full throughout, and of three runs at that size only one passed: in one some calls waited too long, and in one the controllers did not answer a command in time.

## On two crowded cores

At fa4691e3, in a `quick` build, with the data in memory and a load average of 70 to 100. The clients shared the two cores, so the times say little.

| Scenario | Outcome |
|---|---|
| `wake` | First answers took 30 ms at the median, and 54 at worst. Back to zero in 2.1 s |
| `rollout` | 100 deploys, and none of 6,313 requests failed |
| `storage` | To 24 nodes in 3.5 s, and back in 38.6 s. None of 4,469 requests failed |
| `bloat` | Stopped unfinished after four minutes, to free the cores |
