# What a commit costs, and how seldom to make one

**Problem.** In the first profile of the whole cluster at 16,000 requests/s, ledgers took 30 µs of CPU a request,
though only 12% of requests write. Most of that is the kernel's, syncing and waking threads (72% of the
benchmark's samples, even after the changes below). A commit is three syncs and four messages whatever it holds, and came to about 450 µs.

All figures are from `cargo bench -p hence-ledger --bench commits` (one ledger, 200 B writes, CPU of all three
members) on a shared 32-core virtual machine with a load average of 55 to 283. Counts of syncs are exact. CPU is
rough, and latencies are rougher.

## Pacing

2,000 writes/s, two runs each:

| A commit every | Syncs a second | CPU µs a write | p50 ms | p99 ms |
|---|---|---|---|---|
| as soon as the last is done | 3,363, 3,339 | 157, 190 | 0.9, 0.8 | 10.1, 77.6 |
| 2.5 ms (one run; the disk stalled in the other) | 1,161 | 94 | 2.1 | 10.2 |
| **5 ms** | 598, 594 | 67, 80 | 3.5, 3.6 | 8.9, 14.2 |
| 10 ms | 299, 300 | 57, 67 | 6.2, 6.1 | 15.3, 14.8 |

10 ms would spend the whole 15 ms goal for a write's p99, to save little more. The first version paced at 3 ms.

Pacing starts only once a batch has had two entries, and stops after three that had one. So a lone client, or the
writers of one guard, wait for nothing: at 300 writes/s the median was 0.9 ms. Sixty-four waiting writes go at once.
Paced commits fall half a millisecond before a tick, so that one wake-up both answers and publishes (reasoned).

## Fewer ledgers

The cost goes by commits, and each ledger makes its own. At 8,000 writes/s one ledger took 28 µs a write, and at
30,000 it took 22. So a local cluster now has one ledger for six storage nodes, where it had two. That also halves
the ticks that every follower receives.

The first plan was one log a node, shared by its ledgers, so that one sync serves all. With so few ledgers a node
is seldom in two, and a log of its own is far easier to trim, copy and drop. It was not built.

## Sleeping while gathering

Going from 5 to 10 ms saved less than the syncs predicted. The rest was the leader waking for each attempt, only to
queue it. It now tells its driver when it next needs messages (`Machine::can_sleep_until`), and executors fetch
records from a backup. Run side by side, three times: 88.6, 78.1, 83.7 µs a write before; 72.0, 62.9, 71.3 after.

## The sync itself

900 B a commit (1 KB for `O_DIRECT`), 2 ms apart, the four ways taking turns, 1,000 each, at a load average of 61:

| | CPU µs in the calling thread | p50 µs |
|---|---|---|
| append, `fdatasync` | 139 | 527 |
| **overwrite a prepared file, `fdatasync`** | 116 | 441 |
| overwrite, `O_DIRECT`, `fdatasync` | 114 | 433 |
| overwrite, `O_DIRECT` and `O_DSYNC` | 111 | 436 |

**Wrong guess.** An earlier measurement had given 215 µs for appending against 32 µs for overwriting,
and that is why segments are prepared and reused. With pauses between commits on a busy host, most of the gain was
not there. `O_DIRECT` gains too little to be worth its alignment rules.
