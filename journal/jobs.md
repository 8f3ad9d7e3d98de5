# Jobs

A social app on Hence needed workers of its own for anything that outlasts a request, and they kept none of its promises. The aim was jobs that exist just if their request's
writes do, count once, and add no work that grows with the fleet: 20,000 a second on 8 cores, 99% within 100 ms, with ten million waiting at no cost.

## Counting once

A job is a field of a hidden map, so durability, backups and restores come with it. The question was how to run it once. Only the last of these was built.

| Option | Why not |
|---|---|
| An owner for each bucket, under a lease | Controllers would take part, and a frozen owner must still be fenced at the ledger |
| The request reads the field and deletes it, under its function's guard or one on its id | Each job costs a miss, and caches would follow the buckets. And a guard can change with a deploy, so two attempts could hold different guards and both count |
| **A receipt.** The key follows from the job, and carries the snapshot at which a store had the field | |

A receipt lasts only an hour, which had seemed to rule it out. But the ledgers already refuse a gateway's own key if they may have forgotten any receipt since its floor, and every saved step removes the field, so the
snapshot is such a floor. The guard is stored in the job, and a function that needs another takes a step that only changes it. A computed guard therefore costs one more record.
A throw needs no second request either: the same record puts the next field.

A timer's register holds its last date and its guard, in the record of the run itself. Scheduling a job for each period would have been simpler, but two of those could run in one period after a backlog.

## Finding what is due

The dispatcher keeps one cursor for each bucket and no jobs, and reads its own store just before it starts one. A slip in following the changes can then delay a job, but cannot repeat one.

- Jobs with no `at` have buckets of their own. Otherwise clocks that are put back would strand them, and each page would pass over the timed ones.
- An app has the hidden families only if its code has the word `schedule`, or a timer. Otherwise each store would read its part of 16,384 buckets for every app at each start.
- `oldest_due_ms` is an age and not a date, as that is what an alert needs.

## What the simulation found

| Seeds | What was wrong | Now |
|---|---|---|
| 1, 32, 55 | With reads of 0.6 ms, known jobs waited for many seconds behind the first reading of the empty buckets | Those go 32 at a time, beside the known ones |
| The same | Two stores of six started every job, as the map lists replicas by zone | Each bucket has its own order of replicas |
| 17, 32, 138 | Each new map began a standby's two seconds again, so while ranges moved nobody stood in | Its clock is kept |

At first no seed noticed when rule 684 was taken out, as a dead store is soon replaced. It took a store that follows the ledgers and reaches no gateway.
The first seeds that fail without rules 680 to 686 are 0, 10, 0, 30, 0, 1 and 3.

## Speed

[Scaling](../docs/internals/scaling.md#jobs) has the figures. The rate was met at the first try. Ten million waiting jobs cost the dispatchers nothing, but to write them in a minute left the stores far behind:
20 s after the last job they still used 3.8 cores, 83% of that in folds, and jobs that ran meanwhile were over a second late. A fold looked up each new field of a large map in every run.
It now scans a collection once if it changes much of it. The scenario was changed with it, to wait for a first quiet second before it goes on, so the two rows are not alike:

| | After the last of ten million | Then, 20,000 a second: late at the median, and CPU for each |
|---|---|---|
| Lookups | 3.8 cores, over 20 s later | Over 1 s, 959 µs; begun at once |
| A scan | A quiet second after 14 s, and 1.7 cores in the next five | 91 ms, 259 µs |

So the goal is not shown to be met. What those 1.7 cores did was not profiled, and no run waited until the stores had finished. A thousand jobs on one guard took 9 s, on two cores.
