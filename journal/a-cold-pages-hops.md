# A cold page's hops

**Problem.** With 5% of requests cold, the p99 of reads is nearly a cold page's time. That is one to three trips in turn, and each crossed the network twice: to a relay, and on to a store.

| Way | Hops a trip | Its price |
|---|--:|---|
| *Through a relay*, as it was | 2, or 1 if the relay's machine has the key | |
| *A relay on each serving machine* (4d650c9, removed in 1a2bffa) | 1 | Every serving machine follows every write |
| *Straight to the stores* (283a4cc). The relay is asked at the same time, only to watch | 1 | The relay must replay a key's changes since the read's snapshot ([rule 34](../docs/internals/rules.md)). Serving machines talk to every store |

Both leave the number of trips as it was. With warm caches every cold page takes one, 47% take a second and 2% a third.

## Compared

On virtual machines with round trips of 2 ms, at 2,400 requests/s with 130,000 users. Each run began with empty caches and lasted 30 s, and the three ways ran in turns, three times each.
Serving machines had one core. No run gave a wrong answer. These are cold pages' times, in ms:

| Stores, serving machines | | Through a relay | A relay on each | Straight to the stores |
|---|---|---|---|---|
| 4, 3 | Median | 6.5, 5.6, 5.2 | 6.6, 5.0, 4.6 | 5.4, 4.7, 5.0 |
| | p99 | 28, 16, 14 | 27, 20, 16 | 15, 16, 20 |
| 4, 24 | Median | 7.5, 7.9, 8.2 | 7.7, 8.0, 7.7 | 6.7, 7.8, 7.7 |
| | p99 | 17, 18, 19 | 18, 17, 16 | 18, 22, 17 |
| 15, 3 | Median | 9.3, 7.6, 7.5 | 7.3, 6.0, 5.8 | 9.0, 6.7, 6.4 |
| | p99 | **24, 23, 24** | 46, 34, 36 | 49, 48, 39 |
| 15, 24 | Median | 8.7, 8.6, 9.0 | 6.7, 6.4, 7.0 | **6.4, 6.1, 6.7** |
| | p99 | 19, 18, 19 | 15, 15, 15 | **14, 13, 15** |

The CPU of all machines together differed by no more than a tenth between the ways, at each size.

- **With four stores, nothing differs.** We had not foreseen that. A relay's own machine then has three quarters of the keys, so the second hop seldom crossed the network.
- **With fifteen, a cold page takes a quarter less**, by either way, while serving machines have time to spare.
- **On a busy serving machine with one core, the tail doubles.** A page's keys are on many stores, and that machine now handles a packet for each, where it had one from its relay.
  It was 64% busy against 56%, and most of the slow pages came while the cache was nearly empty. We think that they queued for that core, but did not profile it.

**Going straight to the stores stays.** It is as quick as a relay on each machine, whose cost grows with the whole cluster's writes. It also removed one of two layers of hedging, and with it
a cache that was slow to leave a deaf relay, and hedges with no budget.

## What it costs elsewhere

- In [the scaling test](../docs/internals/scaling.md#how-traffic-grows-with-the-fleet), relays handle far fewer packets, but stores a quarter to a half more and serving machines over twice as many. A fleet with hundreds of stores, or of
  one-core machines, must either batch those reads or place keys so that a page needs few stores.
- [A flood of misses](runs/twelve-machines.md#bursts-and-faults) delayed other functions more than before, in one run.
- It did not raise [the top rate](runs/twelve-machines.md) by itself. We had guessed that the hops were most of the tail. [Threads that waited for a core](pinning-threads.md) were more of it.
