# Quicker loading

**The problem.** Runs on many machines are paid for by the minute, and 12 GB took 204 s on six stores. The goal was a third of that.
Over half of an import was spent after the last line had been sent, and the stores were unevenly loaded afterwards.

## Where the time went

Three stores with four cores each, one command on four more, and 300,000 users of the benchmark: 7.3 million keys, 2.2 GB a store.

- A store sorted on **one thread**, and its other cores were idle for 17 of the 31 s.
- A quarter of that thread's time was comparisons in the merge's heap, which every row left and entered again.
- Each entry of a feed was a staged row, and an inbox has a hundred.
- Pieces were flushed 100 ms after the first had come, however few, and small runs had to be merged twice.
- The command took 27 s of CPU for making and parsing lines, but on all its cores, and large loads have many commands.

## What was changed

A flush, and each step of a merge, divides its places among threads (`import/parallel`). It is still one job with one commit, so the
manifest, the votes and the recovery from a crash are as they were. Separate jobs for each span would have needed no barrier, but a
merge could then have taken a run as its input while another job was still adding to it.

Feeds are staged a kilobyte to a row. The merge keeps its lowest run out of the heap. Pieces may take an eighth of a store's memory,
up to 192 MB, and wait until they stop coming. The benchmark puts more subscribers on a line.

| On a quiet host, in turns | Before | After |
|---|---|---|
| 300,000 users, seconds | 30.8, 32.5 | 12.7, 10.1 |
| A store's CPU, seconds | 22.7, 25.0 | 16.2, 14.4 |
| 800,000 users (5.9 GB a store), seconds, once each | 118.0 | 60.4 |
| What a store wrote for that, GB | 14.7 | 12.3 |

A later pair took 37.9 and 13.6 s, with nodes' heaps no longer on huge pages; nothing recorded whether the host was quiet for it.

The small load meets the goal or nearly, and the large one does not. All three stores shared one disk, which took 600 MB a second
during it, and one command fed them. We think that those were the limit, but did not show it. The price is that an import now takes
all of a store's cores, at a low priority, and twice the memory. What that does to requests served meanwhile was not measured.

## What was not built

- **One replica sorts, and the others copy its tables.** It would save two thirds of the CPU and a third of the writes. But it is a
  second copy protocol, with its own recovery, and the copy could begin only after the sort.
- **Lines in binary.** The command's CPU is not the limit where there are several.
- **A commit that no read notices.** Stores stop their frontier for one fold, and all caches are emptied. Neither is simple to avoid.

## What went wrong

One run stood still for ever. A store's window had grown beyond the 128 MiB that a connection may queue, so a store that was slow for a
moment had its connection broken, and the command queued the whole window on each new one. A large `--store-memory-mb` had always had that
fault. Stopping a store for 4 s brought it about again. The command now looks at the connection's backlog, and then finished in each such run.

## Even ranges

We guessed that eight ranges were too few for six stores. But eight divide evenly, and the fault was in how a cluster grows. It is founded
by its first three stores, and the margin of a tenth that keeps balancing from chasing noise rests at five ranges against three. Balancing also
made one move a store in each round, and stops while an import is sent: nine stores that were loaded at once had from 0 to 32 ranges.

A store that is all but empty and idle now gives up 16 ranges a round, until no store differs from its neighbours by more than one. At first that
made 147 copies where 144 would do, because a store gave up too much before a fuller one had had its turn. Now the fullest of a zone goes first.
`scripts/overload load` waits for the ranges to rest, and the same nine stores then had 10 or 11 each. `hence import` itself does not wait.

With six stores in three zones, a lost store is still refilled into one. That follows from keeping a copy in each zone, whatever the number of ranges.
