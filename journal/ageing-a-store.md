# Ageing a store

**Problem.** No test ran long enough to meet what an independent check found: files that pile up, and a rewrite of everything twice a day.

**The test** is `store/src/tests/ageing.rs`. Three real stores run in simulated time, with a day scaled to a minute and tables to 128 KB.
They load 9.8 MB, take 15 days of overwrites, deletes, feeds and large values, lie idle for 3, and only grow for 8. It takes about 10 s.
It bounds counts, never times. Memory is counted at the allocator, as a gauge would miss a leak. In the steady weeks each count must also
be flat: the second week may have a tenth more than the first.

| | Limit | Before [audits](garbage.md) | With audits | Now |
|---|--:|--:|--:|--:|
| Files, steady | 299 | **339** | 244 | 262 |
| Files, after growing | 533 | **758** | 314 | 324 |
| Written by two stores at once, in a 60th of a day | 2.5 MB | **12.1 MB** | 2.0 MB | 1.8 MB |
| Written in a week in which nothing dies, for 6.7 MB of values | 40 MB | **129 MB** | 18 MB | 18 MB |
| Written in the worst steady day, for 1.6 MB of values | 28 MB | 26 MB | **32 MB** | 26 MB |

**What it found.** After each sweep, a store rewrote about 4 MB of rows again, at full speed, to move 0.3 MB of blobs out of six files.
Those files came from recent merges of tiers, so their values were spread over all places. A sweep now moves a file's blobs as it goes,
from the moment that an audit finds a dead value in it. Only the tables that it had passed by then are rewritten again.

**That second pass is paced.** At full speed it wrote up to 5.4 MB in a 60th of a day, which the test missed while it bounded only the second-busiest
store. The bytes left to rewrite now fall evenly to nothing by a third of `purge_after` from the sweep's start. A fixed rate could miss the
deadline, as a table may be rewritten for several batches of files. The test bounds the busiest store, which writes 2.3 MB against a limit of 2.45.

**What we got wrong.**

- We first had a sweep empty the files that only the audited span refers to. That gave 30 MB, as those files were never the cost.
- The first limit on bursts was on the sum of all stores. It measured how fast one store finishes its blobs, which on a simulated disk is
  at once, and not whether replicas take turns. That sum was 23 MB before audits, 8.9 with them, and is 6.7 now.
- Memory seemed to jump by 3.5 MB now and then. That was the simulated disk, which keeps a removed file until its folder is synced.

**What is left.**

- Merges of tiers are not paced, and nor is the second pass after a restart or on a disk that is short of room. The day of the load
  has a burst of 5.2 MB and the next one of 4.0 MB, which no limit covers.
- An idle store still writes its whole manifest at each fold: here 0.7 MB a day, and in proportion to its number of files.
- The limit on open files is the real disk's, so `tests/garbage.rs` checks it.
