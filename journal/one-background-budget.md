# One budget for background work, and what really stopped the serving thread

**Problem.** Most seconds over the limits had a fold in them. Each worker thread paced itself, by rest that it had earned while idle. So
nothing bounded their sum, a thread with much to do never gave way, and copies and the ledger's chores were not paced at all. Folds
came at random weights, and two or three often overlapped.

All runs are of six stores on eight cores and one disk of a virtual machine, with 200,000 users and `hence bench`. No answer was wrong.
The host was quiet on those cores unless it says otherwise, but its speed varied: the same executors took 54 to 88 µs a request. "Old" is 4c0818a.

## The pauses were not where we thought

We expected the commit of a fold: freeing history, writing the manifest, loading indexes. The first two are on other threads already,
and a timer around each part of a turn seldom found 2 ms in a commit. A profile of the longest turns found these instead:

| Cause | Pause | Remedy |
|---|---|---|
| The kernel clears a huge page as the history grows | Up to 23 ms, at any time | Nodes' heaps are on small pages (c92fc65) |
| A fold begins, and half a second of records is indexed into a new table at once | 14 to 16 ms | It catches up a few records at a time (1aa579f) |

| At 30,000 requests/s, one run each | Longest pause | Reads' p99.9 | The cluster's memory |
|---|--:|--:|--:|
| Huge pages (a host that was a little noisy) | 18 ms | 12.6 ms | 3.1 GB |
| Huge pages, and the allocator never gives memory back | 23 ms | 52 ms | 3.6 GB |
| **Small pages** | 7 ms | 8.2 ms | 2.2 GB |

Small pages cost a store up to 2 µs a request. On real hardware a huge page is cleared much sooner, so this may matter only in virtual machines.

## The budget

| Option | |
|---|---|
| Longer rests for each thread | It bounds no sum, and slows an idle machine as much as a full one |
| A lock around each background write | A thread of low priority would hold it while a ledger's chore waits |
| Steering by how long serving threads wait for a core, as CockroachDB does | It needs a target and a gain, and background work that has no requests beside it would throttle itself |
| **Token buckets that fill with the square of what is left idle, and a bound on each job's delay** | Chosen. It has no target to tune, and starvation is ruled out by arithmetic |

Only the last was built; the others were judged on paper. Stores also fold in turns, at even offsets into a period that each derives from its own load.
The first version took its turns straight from the wall clock, and five tests with a frozen one showed that it would then never fold.
Now the wall clock only sets the offset.

Scrubs keep their own rates, since those say how often a disk should be read and not how much room there is. They are charged like the rest.

## Old against new

At 28,000 requests/s, which kept the cores about 70% busy. Old and new (70e521d) ran in turn, twice each, from the same files.
Each figure is the p99 of the worst second, in ms.

| During | Reads, old | Reads, new | Writes, old | Writes, new |
|---|--:|--:|--:|--:|
| Folds alone | 6, 7 | 6, 6 | 23, 19 | 23, 18 |
| Folds, and all six stores' first scrub, with caches still filling | 12, 32 | 10, 10 | 46, 41 | 21, 18 |
| A wiped store's refill | 19, 21 | 14, 17 | 30, 39 | 28, 28 |
| The refill's rate in MB/s, with the node's start | 754, 530 | 402, 364 | | |
| The serving thread's longest pause | 15, 17 | 8, 11 | | |

With a delay of 15 ms for each megabyte of a copy the refill ran at 248 MB/s, so it is 8 ms.

**Near the top rate the gain is not shown.** At 38,000/s, with the cores over 80% busy, reads' p99 was 39 and 10 ms for old, and 23 and 11 for new.
The kernel's cache was refilling all through those four runs, which favours the later ones. The longest pauses were 31 and 26 ms against 9 and 9.

**Not measured:** separate machines. Nothing makes a copy give way on the network, which [an earlier run](runs/stores-on-twelve-machines.md) suspected.
A merge of tiers is too short at this size to be seen apart from the folds. [A later run](runs/thirty-minutes-at-seventy-percent.md#background-work) has merges and purges:
several stores that purge on one disk break the limit for writes.
