# A round of the check was starved of cores

**How it showed.** "stall gateways that carry heartbeats" [broke the promise of progress](../a-control-plane-for-a-fleet.md) in one round of ten, with `--colocated --gateways 27`. Two writes waited 16 and 19 s.

**Cause.** For 21 s the check's processes had little CPU, and that began with a compile at high priority on the same host. These are from the round's history and logs, and the dates of the compiler's files.
The check's clients send another attempt when a timer fires, so the history shows how late their own timers were.

| Second | What happened | Attempts that ended, a second | Clients' timers were late by (median, ms) |
|---|---|--:|--:|
| 10 to 15 | The second gateway was stalled, and woke | 480 to 800 | 0 or 1 |
| 16.16 | The compile began | | |
| 16.5 to 17 | The third gateway was still answering | 110 | 45 |
| 17.7 to 22.5 | It was stalled | 40 to 60 | 45 to 160 |
| 23 to 37 | No gateway was stalled. The compile began the last of its first 300 jobs | 9 to 53 | 80 to 390 |
| 38 to 42 | The backlog was worked off | 57 to 364 | 1 |
| 43 | | 688 | 1 |

So the fall came over a second before the stall that was blamed, and outlasted it by 15 s. No executor was given up and no ledger failed over.
Each of the two writes went through ten functions in turn, and a call of just one took 0.2 to 1.7 s then, and later 5. The clients' extra attempts made that worse: 54 operations had 350 under way.

**Not known.** Which cores the compile had was not recorded. The app was also shrinking to one executor when the timers recovered, so the record alone cannot say that the compile's thinning out was enough.

**A try at settling that failed too.** It ran the fault on 650457dd, on four crowded cores and at a niceness of 10, with twelve spinning processes from second 3 to 24. But it was starved without them: calls took 300 ms, and timers were 200 ms late.
Within 5 s of their end, 360 attempts ended in a second, against about 40. Then the rate fell again for good, at about the time that the app was scaled to 30 executors and to one, and gateways refused calls for want of CPU.
Ten checks of progress failed, with waits of up to 27 s, and the check said that the cluster had not recovered. No answer was wrong. That second fall was not traced, and the clients' timers were mostly on time for 10 s of it.

**No fix.** Neither Hence nor the fault was changed, and the round still counts as failed. With 27 gateways the check needs six cores to itself.
