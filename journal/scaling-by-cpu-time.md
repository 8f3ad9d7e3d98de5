# Executors scale by their CPU time

The fleet must absorb a tenfold step in 5 s, and is judged by requests a second a core, so it must not
be larger than it needs to be either. Only the last of these signals was built; the others were reasoned.

| Signal | Trouble |
|---|---|
| Requests a second | Needs to know what a request costs, which differs by app and by cache |
| Requests in flight | Counts those that wait for a disk. A ledger's failover would start hundreds of executors with cold caches, just when storage is weakest |
| Latency or queueing at gateways | The same, and it says nothing until users are already waiting |
| **CPU time, read by the agent** | Stops rising at one core each, so it cannot say how far behind the fleet is |

Doubling while executors are above 85% covers that last fault, at four readings a second. It costs
executors and gateways nothing: an agent with 1,000 executors uses 2% of a core in all.

On a quiet machine (edbf3c1), reads' p99 by second after a step:

| Step, requests/s | Executors | First second | Second | Third |
|---|---|---|---|---|
| 1,600 to 16,000 | 1 to 4 | 193 ms | 2.9 ms | 2.1 ms |
| 4,000 to 40,000 | 3 to 14 | 985 requests not served | 3.2 ms | 2.5 ms |

Doubling overshoots: the second fleet settled at 10 once the 10 s memory had passed.

On a machine with a load average over 100 (2b8a77c), 1,200 to 12,000 went from 1 executor to 5 in two
seconds, with p99s of 856, 408, 79 and 56 ms. An executor that waits for a core uses little CPU time, so
the signal understates the load there. More executors would only have waited too.

## Wrong guesses

- We feared that 3,000 processes in 60 s, and a first answer in 100 ms, might need a pool of spares or a
  fork server. Plain `posix_spawn` gives 0.62 s and 6 ms, so there is neither.
- The first run of 3,000 showed 10.0 MiB each when idle, and took 10.7 s to start on a busy machine.
  After executors were kept off huge pages (9069e2f), it was 1.5 MiB and 1.0 s.
- We took metadata bloat to be impossible, as executors appear in no clock. The scenario's first run
  showed 78 bytes on one set member against 15 with one writer: add-wins kept a stamp for each
  concurrent add, and nothing dropped them until the member was next written. Stores now collapse them
  once no remove can tell them apart (78e1344).

**Later**, the aim of 65% and the doubling were replaced: see [sizing-a-machine](sizing-a-machine.md).
