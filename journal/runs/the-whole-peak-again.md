# The whole peak, again

**The question** is [the first try's](the-whole-peak.md): does Hence answer 1.5 million calls a second from 40 million users, within 50 ms for reads and 100 for writes, for five minutes and through the loss of machines?
[49 machines](before-the-second-peak.md) now hold 14,300 for each that serves, so it takes 105 of those.

**The answer. No.** The cluster answered 1,497,000 a second for 30 s. In a longer step it answered 1,420,000 for 280 s, **and then collapsed** to under half of that.
It answered a million a second for five minutes and refused none. **No step kept 50 and 100 ms in every window**, so the floor of a million within them is missed too.
No answer was wrong, of 837 million, and each step's audit found all of its 45,000 or so sampled posts. [The output](the-whole-peak-again.txt) has every window.

**The method.** `scripts/fleet` with default settings, 24 ledgers, and `scripts/release`'s build of 650457dd. There were 108 serving machines, 63 for stores and relays, and 54 drivers, each of 8 virtual cores.
Ledgers had 27 machines of 4 cores, and controllers 3. Of 46 million users, 40 million called. An executor died every second. The import took 130 s, and warming about 150.

The stores held about 390 million keys. That was 11 GB on each at first and 15 at the end, all of which fitted in their 32 GB of memory.
No backup ran, as no machine could hold one. **The mix had no calls through ten functions**, of which the target has 1%.

| In this order: offered | Timed, s | Answered | Refused | Not sent by drivers | Reads' p99 by window, ms | The median driver's | Its writes' | Drivers in a retry storm |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,010,000 | 15 | 1,009,000 | 0 | 0 | 66 to 102 | 59 to 90 | 87 to 119 | 0 |
| 1,505,000 | 30 | **1,497,000** | 0.2% | 0.3% | 2,700 to 3,300 | 87 to 107 | 130 to 181 | 1 |
| The same, stopped after 75 s to replace that driver | | Not recorded | | | | | | |
| The same, without weighing by answers' times | 20 | 1,488,000 | 0.1% | 0.9% | 5,400 to 5,600 | 140 to 211 | 171 to 246 | 3 |
| 1,005,000 | 300 | **1,001,000** | 0 | 0.3% | 49 to 6,400 | 42 to 225 | 60 to 233 | 2 |
| 603,000, with the faults | 60 | 602,000 | 0 | 0 | 28 to 85 | 25 to 69 | 45 to 82 | 0 |
| 1,505,000, on 107 serving machines | 300 | 1,371,000 | 4.0% | 4.5% | 960 to 10,200 | 81 to 1,184 | 97 to 1,368 | 10 |

A window's p99 is of the calls that were answered. At a million, the median driver's reads were within 50 ms in 30 windows of 60, and the 52 sound drivers' together in 18.
By then 72% of the posts on pages were new. The absent users had been used up, but 96% of their pages still missed.

| | Visibility's p99, ms | A barrier's | µs a request, whole machines | Against 49 machines at 14,300 each |
|---|--:|--:|--:|--:|
| The first step, 9,300 a serving machine | 166 | 232 | 653 | |
| The second, 13,900 | 297 | 2,089 | 505 | 1.19 times |

## The faults

A serving machine was killed 27 s into its step. At 45 s a leader's machine was cut off and lost its power, and it started again at 59 s. **No call was refused or lost.**
Barriers waited up to 1.2 s after the first, and no other call took over 350 ms. `hence verify --quick` then passed.

## What gave way

- **Some drivers.** One takes 90 to 140 MB of answers a second, which we take to be more than a slow host's tunnel carries. Once its reads took over 500 ms it sent them all again, and stayed behind. One driver is 1.9% of the load, so it sets the whole p99.
  Its retries also go to gateways where the user is not cached. Drivers' machines were not recorded.
- **Cold pages.** One missed 27 keys at first and 16 later, and took 25 to 34 ms at the median at a million. Stores' and leaders' machines sent 12,000 packets a second, where [a slow host's tunnel](before-the-second-peak.md) begins to queue.
- **Slow hosts.** In each step the worst machine lost 24 to 41% of its time. Weighing gateways by their answers' times took the median driver's p99 from 174 ms to 95, in one pair of steps. It also makes more pages miss.
- **The caches' threads, at the end.** That is [a fault of Hence](../why-the-peak-collapsed.md). Caches had grown from 14 million keys to 63 million, and were still growing.

Stores and ledgers had room. At 1.5 million the busiest store's thread took 69%, a leader's 50% and a relay's 46%. The busiest cache's took 78%. Every store ended with its 12 ranges.

## Mistakes

- **Drivers were rehearsed at 29,000 requests/s only on four machines,** and with smaller answers. Among 54, some host is always slow. They need fewer requests each, or a budget for retries.
- **The hold at a million ran on after it had failed,** as a driver reports only at its end.
- Executors were let go between steps, so each step began short of them.

The run cost 847 core-hours.
