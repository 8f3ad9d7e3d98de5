# What a killed executor costs

**Problem.** With executors killed, `hence-check` printed a p99 of 53 and 63 ms for reads on the new flow control, and 19 on the old. We suspected the window, the replacement's start, and cold memos.

**It was neither the flow control nor, mostly, the kills.** Seed 673552 ran `--only "kill executors" --rounds 4` with the default four rooms, side by side on a quiet host.
Its history also gives the p99 between the faults, when `hence verify` runs and nobody is killed.

| p99 in ms: with kills, and between them | Reads | Writes |
|---|--:|--:|
| Old flow control (292c022), four cores, a shared disk | 52, 47 | 127, 114 |
| New (4c0818a), the same, twice | 59, 42; 49, 35 | 146, 102; 124, 99 |
| Old, four cores, files in memory | 25, 20 | 53, 96 |
| New, the same, twice | 28, 25; 24, 19 | 62, 70; 47, 72 |
| New, eight cores, files in memory | 7.5, 7.5 | 19, 27 |

Some thirty processes and their clients are short of four cores, and their syncs wait for one disk. We did not find what made the one run with 19 ms quick.

**Under Murmurline** a kill costs about 1.5 ms of one second's p99. There were 350,000 users at 25,000 requests/s on 8 quiet cores, with six executors, and one of the three busiest was killed every 3 s.
The reads' p99 in the 20 seconds with a kill was 3.5 to 7.2 ms, and 5.3 on average, against about 4 in the others. The slowest read took 55 ms, and nothing was refused.
Two earlier runs of eight kills each had one second near 90 ms. The driver, on other cores, was 40 to 60 ms late in both, and we do not know that a kill caused them.

**A killed process keeps its sockets open until the kernel has freed its memory.** That took 14 to 43 ms with 200 to 400 MB of cache mapped, and 38 ms for each GB in a trial program.
Meanwhile a gateway sees only silence. It sends the executor about 2 ms of work before it prefers others, and hedges that after 50 ms. So a larger cache should add to the wait only up to that.
The replacement starts that much later. This was not measured with caches of several GB.

| To hear of a death sooner | Why it was not built |
|---|---|
| Huge pages for the cache | The trial's exit fell from 38 ms to 0.5, or 4 if the reader had refused them. But making one stops its readers for milliseconds, and nodes keep off them |
| A second process that shares the address space, and frees it afterwards | Tools would count its memory twice |
| A robust futex, which the kernel marks first | It needs a page that peers can read and not write, and helps only within a machine |

Some dozens of requests a kill did not justify any of them.
