# What limits the rate on one machine

**Problem.** Searches ended at 26,000 to 29,000 requests/s, with the cores not full. We believed that the cause was the cold
replacement of a killed executor, and planned to warm it from its relay.

**Method.** The yardstick's evening with 5 posts a user, on 8 cores of an otherwise idle virtual machine, with the load rising
from 36,000 to 50,400/s. Beside each window's p99 we put each kind of thread's CPU time. Every variant ran once.

## The wrong guess

At `b0e1c9e`, a window with a kill at 36,000/s had a p99 of 10.6 ms, and a calm one at 43,200/s had 11.8. The windows of
hundreds of milliseconds were those in which **the stores folded**. All six did so together: their timers were drawn at random,
but under load it is the weight of records that calls for a fold, and that grows alike on all. The warming was not built.

| Change | Reads' p99 in the worst window at 36,000/s, ms | At 43,200/s |
|---|---|---|
| Nodes in one session (`b0e1c9e`) | 496 | 458 |
| with three gateways | 220 | 55 |
| with folds at nice 14 | 112 | 477 |
| with that, and slices of 0.5 ms for all but executors | 62 | unanswered |
| with that, and three gateways | 36 | 269 |
| **Folds at random weights, in pieces** (`6c8ef07`) | 26.5 | 154 |
| with three gateways | 12.2 | 192 |
| with naps of 2 ms everywhere | 18.5 | 72.7 |
| with both | 22.2 | 26.5 |

The last four spent longer at 43,200/s, with more kills. Staggering and resting went in together.

- **One session.** Linux shares the cores between sessions, and each node had its own. So a fold's `nice` meant nothing, and six
  executors together weighed as much as one store. That is reasoned from the scheduler's rules; alone it did not cure the windows.
- **Short slices** (`e7a309a`, removed in `b0e1c9e`) cost CPU, 177 and 149 µs a request against 165 and 142, and did not help.
- **A third gateway** won some windows and lost others, so the default is still two. Two are over 80% busy at 50,000/s.
- **`SCHED_IDLE` for folds** was not tried: on a full machine they would starve.

## Naps

At 43,200/s seven of the eight cores are busy, so what is left is CPU. Naps of 2 ms everywhere saved 8% of it (170 µs became 156),
but reads' p99 was never under 16 ms, as a miss pays four naps. So only executors (to 2 ms) and gateways (to 1.5) nap longer,
as their work grows (`bf9274e`). At 16,000/s reads' p99 rose by 2 ms. With 10 MB caches it was 21.7 ms at 15,000/s, so an
executor that misses often, or has calls between executors, keeps to 1 ms (`871e5d8`). That run was not repeated afterwards.

## What it came to

Less than these runs promised: see [performance](runs/performance-of-the-first-design.md#since-then). The searches met a busy host, and do not
show a higher rate. Longer naps leave less room under 20 ms for such stalls, and may be a loss there: the one full run of the old
program that passed had a worst window of 12.2 ms at 25,829/s, and the new one's had 19.7 at 29,794.

[Ladders of fixed rates on a quiet host](runs/performance-of-the-first-design.md#the-top-rate-on-a-quiet-host) then did show a gain, in steps of 15 and 20 s.
The new program held 38,000/s six times of six, and 42,000 once of three. The old held 34,000 three times of three, and 38,000 once of six.
They do not say which of the changes earned it.
