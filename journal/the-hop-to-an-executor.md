# The hop to an executor: windows, cores and the allocator

**Problem.** In a profile of 282b1eab, at 228 µs a request, the hop to an executor took 31 µs against a floor of 6, and clients' TCP and HTTP 33 against 18. Over all roles, waking and
switching took 30 and the allocator 19. Threads spent 150 µs a request waiting for a core, while about one core of eight idled. On 28 serving machines of 8 cores, each had 13 busy threads.

Each comparison below switched its variants every 3 or 4 s within one run, on 8 cores of a crowded virtual host, with a build without LTO. The first second of a turn is left out. CPU is the
median turn's, for the roles' own threads, in µs a request. p99 is the median second's, of reads. **Differences under 3% are noise.** No run had a wrong answer.

## A local cluster

Three serving machines, six executors, 350,000 users, 42,000 requests/s, four turns each. The driver had four cores and two crowded ones, so it adds to these p99s.

| | CPU | Waiting for a core | p99, ms |
|---|--:|--:|--:|
| As it was: a window of 2 ms | 159 | 161 | 103 |
| A window of 4 ms, and an executor's turn as long | 157 | 126 | 37 |
| The same, and an affinity stays with its executor for 5 ms of queue, not 2. The rows below add to this one | 156 | 131 | 42 |
| **The block that was freed last is reused first** | 149 | 111 | 22 |
| Executors pinned, and all else free | 154 | 118 | 28 |
| Two cores for each serving machine, and storage free to use all | 146 | 145 | 98 |
| Two cores for each, and two for storage | 147 | 162 | 23 |
| **The same, with each executor on one of its two** | 146 | 146 | 18 |
| The same, and gateways and caches may use storage's | 139 | 143 | 19 |

A second run, of 44,000/s with the cores divided and six turns each, was limited by its driver, so only its CPU counts. It took 149 µs. Without the allocator's cache it took 151, with a window of 2 ms 151, with
turns of 1 and 2 ms 148 and 145, with the longer loyalty 147, and with gateways that did not look at the same instants 144.

A third fell on minutes when the host was a third slower, so 40,000/s overloaded it. Undivided cores answered 28,900/s. Divided ones answered 35,200, or 34,900 with storage's cores lent, 30,500 with a window of 2 ms, and 31,600 with folds free to use any core.

- **The window** stretches to 4 ms only while the cores are busy. By the rate alone, 64 clients that each wait for their answer would be held to 16,000/s on an idle machine.
- **The cores are divided by load**, twice a second, since a fixed plan would give an import two cores of eight. Storage's cores are lent only if it leaves much of them idle.
- **Wrong guess: a longer turn for executors.** It gained nothing by itself, and at 4 ms four of the simulated overloads missed their limits on latency. It stays at 1 ms.
- **Wrong guess: leave storage free, to fill the gaps.** It had the worst p99 of the divided variants, probably because its threads are then woken on their callers' cores.
- **Shared memory** was not tried again. Processes of one machine already use Unix sockets, [which replaced rings](what-each-mechanism-earns.md). All of the executors' time in the kernel is now 5% of the cluster's, and half of that is
  waking and switching, which rings would not save.

## One serving machine of 8 cores

Four executors, three threads for HTTP, storage on other cores, 300,000 users, 32,000 requests/s, four turns each. The driver was short of CPU, so there is no p99.

| | CPU | Gateway's thread; HTTP's | Waiting for a core | Switches a request |
|---|--:|--:|--:|--:|
| The old window; all but the cache pinned | 140 | 13.1; 21.8 | 29 | 0.75 |
| 4 ms | 121 | 11.0; 19.6 | 23 | 0.47 |
| **4 ms, and the three threads look together** | 127 | 10.2; 18.5 | 27 | 0.48 |
| The same, with nothing pinned | 127 | 10.0; 18.6 | 22 | 0.48 |
| The same, with only executors pinned | 122 | 10.3; 18.9 | 18 | 0.48 |

The gateway's own thread was a third busy, so it is not such a machine's limit. Looking together saved 3.5 µs in gateway and executors; the totals hide that, as stores varied by more.
Light threads may now claim only half of the cores, which is near the last row. That rule itself was not measured.

**Answers.** On seven machines at 12,000 requests/s each, over HTTP/2, the threads for HTTP took 63 µs a request and there were 3.9 packets a request. They woke for each batch of each executor. Now they sleep through the window while cores
are busy. The same machine as above, over HTTP/2 at 24,000/s, six turns each:

| Window | Answers | CPU | Gateway's thread; HTTP's | Median, ms | p99, ms |
|---|---|--:|--:|--:|--:|
| 2 ms | At once | 178 | 18.9; 39.8 | 3.8 | 9.8 |
| 2 ms | **Once a window** | 169 | 15.7; 32.5 | 4.9 | 11.0 |
| 4 ms | At once | 168 | 16.4; 34.7 | 6.1 | 12.9 |
| 4 ms | **Once a window** | 162 | 15.0; 30.3 | 8.8 | 15.7 |

So on a machine that is not short of CPU, 4 ms buys 4 to 5% for 3 to 5 ms of p99. That is why it is kept for one that is.

**Executors.** With one for each core, they took 229 µs a request on 28 machines, and 181 with four. A fixed half would waste the machine on an app that only computes. Working out the free cores from
the machine's load would start and stop executors as its host's other guests came and went. So beyond half, the scaler adds one only while those that run are 80% busy, which they can be only if cores are free.

**Ejection.** Three times in that fleet a busy cache server was taken for sick. The machine's own load cannot tell them apart, as a host that steals its time looks the same. Its executors' CPU time can: a sick server starves them.

## Overload: the aim was missed on a small machine

The aim was to answer 90 to 98% of the most, when offered a third more. A cluster on 3 cores, whose gateway also spoke HTTP/2 on its own thread, answered at most 14,000 to 15,000 requests/s. Offered a third
to 44% more, it answered 86% and 99% of that in two runs, and in a third 80% of what it had answered at 17,500. Offered twice as much, it answered 47 to 65%. A refusal over HTTP/2 costs the gateway about 20 µs, a fifth of
what an answer costs its machine, so about 92% is the most to expect. Windows shrank to a few dozen calls meanwhile.

**Wrong guess:** that answers waited for turns that were long with refusals, so that this much of a wait should not narrow the window. `ea104826` did that. It answered 12,000/s against 13,800 at a third more, and 8,100 against 9,100 at twice.
A target of 20 ms in place of 10 changed the rate by −6%, +9% and +29% at three rising loads. The host's noise was as large as most of these. Cheaper refusals are the thing to try next.

## Huge pages for heaps: not taken

The heaps of one serving machine and three storage nodes were collapsed from outside in mid-run, and compared with their fellows before and after. Executor, gateway, cache and store each took 2 to 4% less, in one run whose driver could not keep up.
Each page took 7 to 25 ms to collapse, and a storage node had 140. What that does to p99 was not measured.

## The trained build

`scripts/release` took 9.5 minutes for its first build on 32 cores, and was stopped in its second. A prototype on 282b1eab had saved 6 to 7%.
