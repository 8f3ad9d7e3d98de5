# Why 49 machines refused writes that they had room for

## The problem

With 7 ledgers, [49 machines](runs/forty-nine-machines.md) answered 161,000 of 183,000 writes a second, at a p99 of 334 to 754 ms. One ledger alone saves 80,000 in the crate's benchmark.

The recordings of that step show that no thread was full. Leaders were 46 to 58% busy, relays 48 to 75%, and caches 38 to 71%. Three quarters of the refusals named commits.
Seven of the 28 gateways made 70% of them, and those had lost most time to their hosts. The three leaders that were named most had the longest rounds, of about 25 to 40 ms against 18
(worked out from their counts of socket writes). So it was the gateways' windows that gave way: they took delays for a queue that fewer writes would not have shortened.

## What counts as a queue

An executor counted the standing part of a write's delay, and any delay over 20 ms. A standing delay is the least of 50 ms, which filters nothing when a pair of an executor and a ledger has
one or two writes in that time. With 564 executors every pair is like that.

The simulation shows the same once its links are uneven. Each way takes 1 ms up to the delay below, and each machine is stopped for 20 ms at a time. Of 8,910 writes, at 40% of the executors' capacity, these were refused:

| Longest delay; time stopped | 13 ms; 1/8 | 13 ms; 1/4 | 25 ms; 1/8 | 25 ms; 1/4 | Two full leaders: p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 0 | 2,997 | 7,125 | 7,440 | 89 to 126 |
| A third of any delay | 0 | 0 | 4,525 | 6,310 | 106 to 138 |
| A quarter | 0 | 0 | 1,258 | 3,432 | 126 to 202 |
| The leader's own account, and an eighth of the way | | 0 | 0 | 0 | Seconds, and calls failed |
| **That, and a third of any delay while the leader is full** | | | **0** | | **95 to 112** |

The fourth row's failure showed an older fault. A window goes by the mean wait, and caps each at twice its target. So one full ledger of two or more never narrowed it, and only the
noise from the others had kept it from being buried. While any leader is full, an executor now reports that one's queue for every write. With one full leader of two, writes have a p99 of 93 to 125 ms.

**What failed.** We first called a leader full once its attempts had queued for 200 ms, and then for three rounds. Both came too late: a full leader's rounds grow geometrically, and its verdicts get rarer.
That it has had no idle time shows while the rounds are still short.

## Shorter rounds and fewer packets

Both of these are reasoned from the recordings. Neither has been measured by itself on a fleet, and one machine has no network to show them on.

- **The next batch leaves first.** It used to follow a packet for each executor and follower, about 160, at some 30 µs each in the lab's tunnel.
- **A large fleet closes every second tick.** With 66 storage machines, a leader would send its followers 13,700 packets a second, against 8,000 of all kinds on the 49. It adds up to a tick to visibility.

With all of this, and other roles' changes of the same day, 49 machines answered 191,000 writes a second.

## Turned down

| Option | Why not (reasoned) |
|---|---|
| Two batches in flight | Recovery counts on there being one. Twice the ledgers shortens rounds as much, and halves each leader's packets too |
| One message a turn from each serving machine | At 141 machines and 22 ledgers, a pair has a write each 17 ms, so there is nothing to gather |
| One stream for a machine's store and relay | It saves what closing every second tick does, but ties two followers' flow control together |
