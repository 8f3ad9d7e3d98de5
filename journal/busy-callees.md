# Busy callees that were taken for frozen ones

An independent check found that chains of calls of 6 ms, under overload, were served at 26 to 92% of an older build's rate.

We offered chains of ten calls of about 7 ms, with random affinities and a deadline of 10 s, for 6 s at a time. The cluster was
local, a debug build, and confined to a few cores. A core can run about 14 such chains a second.

## The cause

We suspected a want of CPU, a stall of the caller, or refusals that were taken for failures. Counting at 57a2ad6 showed the first:

| Executors, cores | A ping's round trip: median, p99 | Callees given up on | Gateways' hedges | Chains answered |
|---|--:|--:|--:|--:|
| 4, 4 | 11, 33 ms | 0 | 0 | 232 |
| 12, 4 | 15, 63 ms | 0 | 51 | 289 |
| 24, 2 | 110, 387 ms | 1,023 | 75 | 5 |

An executor with a core answers a ping after one step, however long its queue. One that shares a core with eleven others waits
for all their steps. No callee refused a call for overload. The work was then done again in two places:

- **A caller** gave a ping 100 ms. It then closed the connection, which cancelled all its calls there and all beneath them.
- **A gateway** gives a ping as little as 25 ms before it hedges, and both attempts then ran to their ends. We had not suspected
  this, and it is all of the waste in the second row.

## What they do now

- An overdue callee keeps its call. The call is hedged on one other executor, once that has answered a ping. So a caller
  that has itself stalled hedges nothing that was answered meanwhile, and a machine that freezes whole does not get the hedge too.
- The timeout is a `Hop`'s, of at least 100 ms. One serves all callees. The silence of one whose calls have ended elsewhere is
  not measured, so one freeze does not slow the detection of the next.
- When the first executor speaks, the hedge is cancelled, by callers and gateways alike. A gateway then waits four times as long
  before it hedges that request again.
- A callee that is overdue or lost gets only pings until it answers one. That replaces two fixed times for avoiding it.
- A callee's refusal goes up to the gateway, unless it is `Unavailable` or the callee's own want of memory.

## What we tried

Chains answered a second, in single runs unless there are two figures:

| | 24 executors on 2 cores, 100 clients | 12 on 4, 130 offered a second |
|---|--:|--:|
| Callers hedge, with a fixed timeout | 3.8 (2,236 hedges) | 33.2 |
| Callers hedge, with a `Hop` | 6.0 (131 hedges) | 29.3 |
| And a gateway cancels a request's first hedge, but not its second | 5.3, 13.3 | 38.3, 39.5 |
| **And a gateway cancels every needless hedge, and backs off** | 19.0, 21.8 | 52.2, 48.8 |
| For comparison, gateways never hedge | 16.0 to 23.7 in three | 45.7 to 53.8 in three |

We did not use `Hop`'s budget for hedges. A callee that freezes with a thousand calls of one fan-out needs them all hedged.

## Before and after

The two builds ran alternately, three times. We dropped a pair that other work disturbed in the first row, and one in the last.

| Chains answered a second | Before | After |
|---|--:|--:|
| 4 executors on 4 cores, 130 offered | 31.5, 34.5 | 36.7, 35.2 |
| 12 on 4, 130 offered | 21.7, 43.8, 35.2 | 46.2, 51.8, 46.0 |
| 24 on 2, 70 offered | 0.0, 0.0, 0.2 | 23.5, 24.7, 23.7 |
| 24 on 2, 100 clients | 0.0, 0.0 | 23.7, 10.5 |

| One of six executors fails under 200 quick chains a second: p99 (slowest), ms | Before | After |
|---|--:|--:|
| Frozen | 134 (170), 122 (150), 138 (207) | 145 (233), 141 (208), 142 (224) |
| Killed | 3 (8), 5 (12), 4 (9) | 3 (12), 4 (8), 5 (13) |

The test `chains` in the executor's crate has 24 executors take turns on one simulated core. Its 100 chains took 4,512 calls
before, and take 1,014 now.

## What is left

- A call whose two executors have both frozen waits for one of them, or for its deadline, even if it was not the cause. If both
  are then lost, its request ends at once with a 504. (It now [waits 3 s](bugs/two-frozen-machines-hold-call.md).)
- That limit is each call's own. If a frozen executor also held a call further up the chain, that one is hedged too, and makes
  the call anew.
- `Unavailable` is still tried on three callees and then by the caller, at each level of a chain. (It is now [at one level only](bugs/chain-multiplies-tries.md).)
