# Acknowledging on three of three members, not three of four

**Problem.** A write waits for the slowest of a ledger's three disks, and so does the frontier, for everyone.
With a fourth member the leader could go on without the slowest backup.

## What was built

| | Three of three (kept) | Three of four (`c58ee50`, removed in `6a1f64a`) |
|---|---|---|
| A write is saved on | all members | the leader and any two backups |
| Who can recover alone | any member that never stopped | the leader; otherwise it takes two backups |
| Nodes needed to write | 3 in two zones | 4, no more than two in a zone |
| A slow disk | is replaced: after 300 ms of silence, or five syncs in a row over 15 ms and five times another's | is left behind if it is a backup's, and syncs what has piled up at once; then replaced likewise |

The four-member build passed the 100 seeded fault runs. The scripted tests assume three and were not run on it.

## Measured

`cargo bench -p hence-ledger --bench commits`: one ledger on real sockets and files, 1,000 writes/s of 200 B for
10 s, commits paced at 3 ms as they then were. The slowness is a sleep before the sync, from the start of the 10 s.
The two builds ran at the same time, three times. **The host was badly overloaded** (load average 97 to 401 on 32
cores), so only large differences mean anything. Write p99 in ms, each run:

| | Three of three | Three of four |
|---|---|---|
| Nothing wrong | 42.6, 15.0, 12.2 | 40.7, 14.0, 9.8 |
| A backup's syncs take 8 ms more | 38.9, 57.8, 24.7 | 36.4, 28.1, 13.0 |
| ... 50 ms more | 221.5, 92.8, 90.2 | 184.8, 25.7, 11.8 |
| ... 500 ms more | 308.9, 208.2, 218.0 | 31.2, 16.4, 12.4 |
| One in 50 of a backup's syncs takes 50 ms more | 60.5, 57.1, 53.1 | 38.6, 26.3, 9.9 |
| The leader's syncs take 50 ms more | 135.9, 121.0, 112.1 | 152.7, 99.0, 99.1 |
| ... 500 ms more | 349.8, 332.5, 309.0 | 374.3, 360.9, 309.0 |
| One in 50 of the leader's takes 50 ms more | 60.8, 53.2, 53.8 | 58.5, 53.9, 54.1 |
| *Nothing wrong: CPU µs a write* | *89.5, 131.0, 116.7* | *141.3, 216.7, 148.5* |
| *Nothing wrong: syncs a second* | *777, 980, 1,045* | *1,006, 1,230, 1,363* |

With 8 ms added to a backup, the median write took 14.9 to 16.6 ms on three and 2.8 to 4.0 ms on four.

## Why three

Four does what it promises for backups and nothing for the leader, whose thread waits on its own sync. It costs
27 to 65% more ledger CPU all the time, a third more disk, and a fourth node.

With three, a disk that turns slow costs one pause and is then gone: the worst write in any run took 450 ms,
against a budget of 1 s at the median. That was good enough not to pay for the fourth.

**What three does not handle.** A disk that is a little slow (under 15 ms), or slow only now and then, is never
replaced, and every write and the frontier feel it: the second and fifth rows. On a fleet whose disks stall like
that, four members with a leader that syncs off its own thread would be the thing to build. (Since then, a disk that
is the only one to do so [is left](failover-times.md#a-disk-that-is-a-little-slow).)

**Wrong guess.** We expected the recovery rule to be the price of four. It was three lines. The price is CPU.
