# Against the peer at fixed rates

These were the first figures for the rebuilt system (b2de15b), and led the performance page until [the top rates](top-rates-on-one-machine.md) replaced them.
CPU at a low fixed rate is largely wake-ups, and `wide.json` measures caches filling, so neither is a goal any longer.

On 8 cores Hence took 55% of the peer's CPU when the data fitted its caches, and 81% when it did not, with 66% and 40% of the memory.
**We had aimed for 25% and 30% of the CPU, and missed both by far.**

## Against the peer

These figures come from the yardstick, an outside driver and checker that also holds the peer: 6 Node workers over 2 shards
of 3 Redis servers. It was unchanged, and Hence had its default settings. A run is 90 s, with 88% reads. The limits are a p99 of 20 ms for
reads and 50 ms for writes in every 5 s window. Each cell has every run, in order, and times are in ms. **No finished run had an anomaly.**

*First design* is Hence before the rebuild. *Old app* is today's platform under Murmurline as it was then, without memos.

### When the data fits the caches

`evening.json`: 25,000 users, 16,000 requests/s.

| | Hence | The peer | First design | Old app |
|---|---|---|---|---|
| CPU µs a request | 197; 191; 185 | 348; 347; 336 | 213; 215; 207 | 206 |
| Memory, MB | 2,838; 2,707; 2,775 | 4,199; 4,197; 4,192 | 6,050; 6,014; 6,067 | 2,642 |
| Kept the limits | yes; yes; yes | **no**; yes; **no** | yes; yes; yes | yes |
| Reads' median | 2.1; 2.1; 2.1 | 4.3; 4.4; 3.4 | 4.5; 4.5; 4.4 | 2.3 |
| Reads' p99 | 6.0; 5.2; 5.5 | 16.8; 16.1; 14.0 | 10.6; 10.4; 10.0 | 5.7 |
| in the worst window | 9.6; 6.5; 6.8 | **32.3**; 19.7; **25.4** | 18.2; 11.3; 11.1 | 6.9 |
| Writes' p99 | 16.5; 15.8; 15.8 | 43.4; 41.8; 37.1 | 17.1; 17.1; 16.8 | 16.8 |
| in the worst window | 20.5; 19.3; 17.1 | **72.7**; 49.9; 46.1 | 24.5; 21.7; 28.7 | 23.5 |
| Barriers' p99 | 22.6; 22.6; 22.2 | 32.3; 31.6; 27.5 | 72.7; 72.7; 71.3 | 23.5 |
| Visibility's p99 | 13.5; 12.7; 13.5 | 16.1; 14.3; 13.0 | 24.0; 23.5; 23.0 | 14.0 |
| Clients' retries | 0; 0; 0 | 1,375; 1,278; 1,263 | 0; 0; 0 | 0 |

The rebuild halved reads' latency and memory, but took only 10% off the CPU. About 3 points of those are the platform's and 7 the app's,
going by one run of the old app.

### When it does not

`wide.json`: 200,000 users, 12,000 requests/s.

| | Hence | The peer | Old app |
|---|---|---|---|
| CPU µs a request | 343; 330; 341 | 426; 422; 408 | 349 |
| Memory, MB | 3,483; 3,530; 3,519 | 8,750; 8,751; 8,758 | 3,407 |
| Kept the limits | **no**; yes; **no** | **no**; **no**; **no** | yes |
| Windows over them, of 18 | 2; 0; 1 | 6; 6; 18 | 0 |
| Reads' median | 2.3; 2.2; 2.3 | 4.0; 3.7; 4.9 | 2.4 |
| Reads' p99 | 8.6; 8.2; 8.7 | 19.7; 19.3; 51.9 | 8.6 |
| in the worst window | 14.0; 16.1; 16.1 | **31.6**; **37.8**; **85.2** | 16.5 |
| Writes' p99 | 56.2; 16.5; 18.9 | 50.9; 49.9; 86.9 | 18.5 |
| in the worst window | **140**; 20.9; **56.2** | **83.5**; **75.6**; **132** | 23.0 |
| Barriers' p99 | 69.9; 23.0; 24.9 | 39.3; 37.8; 75.6 | 26.0 |
| Visibility's p99 | 14.3; 14.6; 14.6 | 18.5; 18.2; 30.4 | 15.5 |
| Clients' retries | 0; 0; 0 | 1,270; 1,285; 1,391 | 0 |
| Loading the data through calls, s | 228; 226; 232 | 170; 179; 169 | 224 |

The first design's one run here was cut off for time, after loading in 181 s. On another machine it had taken 81% of the peer's CPU,
so **no gain in CPU is shown on this workload**, and loading it through calls has become slower. Memos neither help nor hurt much.

### How far to trust this

- The machine was a quiet virtual one with 32 cores (AMD EPYC). Two runs went on at once, each with 8 cores for the system and 8
  for the driver, and **they shared one disk**. The systems took turns, and each ran on both halves.
- **Do not compare the systems by which kept the limits.** Hence's three bad windows came as the other half finished a run and deleted
  its data. Most of the peer's came while the other half was loading. The shared disk is the likely cause, but no run alone has confirmed it.
- Memory is heaps and shared memory, Hence's cache included. It leaves out the kernel's cache of files, which Hence's stores read through.
- No request was refused or left unanswered. The peer's clients retry when a worker is killed.

[The journal](side-by-side.md) has the commits and each run's line.

## The goals

| | Goal | Floor | Measured | |
|---|---|---|---|---|
| CPU a request against the peer's, `evening.json` | 25% | 45% | 55% (old app: 59%) | **Both missed** |
| The same, `wide.json` | 30% | 55% | 81% (old app: 83%) | **Both missed** |
| Memory against the peer's, on each | 75% | 100% | 66% and 40% | Met |
| Reads' median and p99, `evening.json` | 1 and 4 ms | No worse than the first design | 2.1 and 5.5 ms | Goal missed, floor met |
| Barriers' p99 there | 25 ms | | 22.6 ms | Met |
| A ten-function chain | 1 ms | | [1.4 to 2.1 ms](../links-and-wake-ups.md), on a busy machine | Missed |
| Highest rate within the limits, against the peer's | 4 times | Above it | | Not measured |
| 500,000 users and 40 caches of 32 MB, at 6,000/s | 350 µs | | [591 µs](forty-caches.md), in one run | Missed |
| CPU and memory level off over 30 minutes at 70% of the top rate | | | [At 25,000/s](thirty-minutes-at-seventy-percent.md) executors got a quarter dearer, and caches still grew. Of 360 windows, 10 missed the limits, 9 of them in a stall that seems to be the machine's | Missed |

Ratios are of medians. The first design [held 27,000 requests/s](performance-of-the-first-design.md) on `evening.json`, about twice the peer's rate.
