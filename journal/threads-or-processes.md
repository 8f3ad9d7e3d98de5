# Executors as threads, or as processes

**Problem.** Threads are the simplest way to share [a cache](one-cache-a-machine.md), and a message to one need not be serialized. But whatever
kills a thread kills its gateway and its cache. We built three forms on the same cache. `515eca7` has them all, chosen by `HENCE_EXECUTORS`.

- **Processes:** six executors, reached through rings in shared memory.
- **Threads** of the serving node, reached through queues. A supervisor starts the node again at once when it is killed.
- **Inline:** three executors, each on its gateway's own thread.

The outside driver ran the evening workload with 10,000 users at 16,000 requests a second, for 36 s. The three ran side by side on six cores each of one
32-core AMD machine, changing places each round, so they shared its memory and its disk: compare them with each other, not with other pages. The first run without kills,
and the first and last with, were disturbed by the machine's host. With kills, an executor's process is killed every 8 s, which is 2.5 times the workload's own rate.

| Three runs each | Processes | Threads | Inline |
|---|--:|--:|--:|
| No kills: CPU µs a request | 218, 203, 195 | 210, 191, 180 | 176, 168, 159 |
| No kills: reads' p99, ms | 26, 20, 9 | 22, 12, 9 | 35, 27, 8 |
| Kills: CPU µs a request | 205, 191, 198 | 207, 186, 208 | 173, 164, 173 |
| Kills: reads' p99, ms | 19, 10, 42 | 94, 56, 76 | 70, 54, 57 |
| Kills: barriers' p99, ms | 45, 30, 69 | 1,140, 1,160, 1,140 | 1,160, 1,190, 1,140 |
| Kills: clients' retries | 0, 0, 0 | 728, 437, 578 | 570, 498, 554 |
| Kills: requests refused | 0, 0, 0 | 2, 0, 3 | 0, 3, 0 |

No run gave a wrong answer. Memory was the same.

**We kept processes.** Threads save 4 to 8% of the cluster's CPU while nothing dies, and nothing once executors do. Each death then drops a third of the
clients' connections, empties a cache, and holds every barrier until the dead gateway's lease has run out. No run with kills kept the limits on latency; one of the three with
processes did, the quiet one. A thread also cannot be put in a sandbox or killed when its engine hangs.

**The hop is worth more than the process.** We expected serializing to be the cost. But inline saves 17 to 19%, most of it beyond what threads save, so the cost is in
waking another core and handing it the bytes. That is the price of keeping functions off the gateway's thread, where one that computes for long would
stall every app's clients. The inline form had no slow lane, and is limited to one core for each gateway.
