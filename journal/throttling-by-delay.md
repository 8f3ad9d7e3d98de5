# An overload that outlasts its cause

**Problem.** With a domain cut off, [the fleet](overload-on-a-fleet.md) took 85 s to recover, and a second app was
refused for over a minute. Our limits were all on executors' queues, and an executor whose requests wait for their
misses has an empty queue.

We made it happen on one machine: two one-core "machines", each a gateway, a hub and 20 executors; three storage nodes
on a third core; `hence bench` with 30,000 users; and the witness app of `hence-check` beside it. **Figures are from one
run, on a host with a load average of 20 to 90**, so capacity itself varied about twofold. Trust the shapes only.

There were two collapses, and the second showed only once the first was gone.

## 1. Requests piled up behind the stores

Caches began cold at 6,000 requests/s. The stores' core was full, and a gateway had 8,263 requests running and none
queued. Nearly all timed out, so caches stayed cold.

| Offered a second | 6,000 (cold) | 12,000 | 20,000 | then 7,000 | The witness app |
|---|---|---|---|---|---|
| Served before | 3 to 16 | 12 to 13 | 8 to 154 | 20 to 750, for the 14 s left | 424 of 612 attempts got 503 |
| Served with a throttle (`6dec4f8`) | 5,770 to 5,975 | all | 13,550 to 15,084 | all but 77, at once | No 429 or 503; p99 311 ms |

With caches of 1 MB, so that stores stayed the bottleneck, 12,000 were offered and 6,444 to 6,596 served.

The throttle is Little's law. When a function's mean delay is too long, its calls under way are cut to its rate of
answers times the delay that we want. The rest queue at the gateway, where [the old rule](routing-and-overload.md) refuses them.
We had rejected a limit on requests in flight because of ledger failovers. Two things answer that. Each function has its
own limit. And only slow answers cut it: stuck calls give none, while the quick answers of the others raise it.

| Not taken (reasoned) | Why |
|---|---|
| A fixed limit | No number suits both a 0.1 ms query and a chain across machines |
| Compare delay with its minimum, as TCP Vegas does | A hit and a miss differ tenfold with no load at all |
| Learn a function's natural delay while its limit is at the floor | Gateways that share a bottleneck would teach each other ever longer delays. The quickest answer of the last minutes is used instead |
| One limit for an app's queries | A flood of one slow function would hold up the quick ones |
| Serve the newest first | Starves clients that wait for their answers in a closed loop |

## 2. The gateway starved

Next we froze one machine for about 12 s. The other's gateway shared its core equally with up to 43 executors, got 12% of
it, and took 64 connections in each of its few dozen turns a second. The kernel's queue of 4,096 stayed full, so each
client waited there past its patience, hung up, and joined the back again. The gateway answered about 3,600 requests a
second, with a median of 60 to 130 ms and almost no refusals. By its own metrics it was well.

| | Offered | Served a second while frozen | Retries in the run |
|---|---|---|---|
| Throttle alone | 9,000 | 456 to 1,577 | 139,467 |
| + empty the kernel's queue each turn, and drop those in a crowd that have hung up | 8,000 | 2,505 to 2,985 | 19,304 |
| + executors are nicer, the more of them an app has on a core (`272a2ec`) | 8,000 | 3,322 to 3,816 | 8,966 |

The witness's median fell from 62 to 16 ms with the last step. Niceness was chosen over cgroups because it needs no
privileges and no set-up. Without privileges it cannot be lowered again, so it stops at 10.

After the thaw, refusals went on for over 6 s in the last run, and to the end of the one before, 10 s later. Executors were
moving back cold and 8,000 was near capacity, but we did not separate those from a slow recovery.

## Clients that wait less

The yardstick hangs up on a read after 200 ms, and an 80 ms mean with a 50 ms queue is too near that. A gateway now
learns how long a function's clients wait, if over 2% hang up, and aims for a sixth of it (`319c6ef`). The whole cluster was on
one core, offered 9,000 and then 12,000 requests/s. Three runs each, in turns:

| | Served a second, in 5 s windows | Retries in each run |
|---|---|---|
| Fixed aim | 5,256 to 5,935; 2,196 to 3,575; 2,548 to 3,968 | 38,503; 81,565; 81,511 |
| Learnt | 4,874 to 6,722; 5,146 to 6,264; 6,302 to 7,722 | 31,547; 39,147; 22,490 |

We did not simply aim lower always. Where delay comes from the network and not from load, too low an aim cuts the limit
to its floor, and refuses requests on an idle cluster.

## A third of the machines lost

This is the fleet's fault in small, at `4e2b496`, which also has changes to the path of misses. Three machines served
11,000 requests/s, and one was frozen for 16 s.

| | Served a second | p99 of the reads that were served |
|---|---|---|
| Before | All | 36 to 62 ms |
| First 4 s | 6,918 to 8,050 | 553 ms to 1.2 s |
| Until the thaw | 7,759 to 9,232 | 228 to 303 ms |
| The 2 s of the thaw | 9,510 | 295 ms |
| After | All | 25 to 75 ms |

There were 3,870 retries in 440,000 requests. The witness app got no 429 or 503. Some of its calls took as long as the
freeze; we take those to have been sent to the frozen gateway, but did not check.

## What did not break

The yardstick at 5,000 requests/s, with an executor and three storage nodes frozen and one of each killed, had no
refusal and no retry. With 80% of a write-heavy mix on one post, at up to 12,000 requests/s, 6,729 to 8,076 were served, and
refusals ended within 2 s of the load falling.

## Weak points

- Mutations may take 500 ms and queries 80, so under overload writes crowd out the same app's reads. In that last run,
  no write was refused, and half of the reads were.
- A query whose delay is mostly long but sometimes short, for reasons other than load, is held to 16 calls at a time on each gateway (reasoned).
- The first second of an overload is still queued, not refused, and a refusal still costs its two packets.
- Niceness does nothing between processes in different cgroups, or different sessions where the kernel groups by session.
