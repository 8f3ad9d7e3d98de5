# Memos on a fleet, and what is left of a function's cost

**Problem.** Executors took 130 µs a request on 7 machines and 245 on 49. Each kept its own [memos](memos.md), so each computed a card again after each reaction, and lost all its cards when it died.
On one machine, functions took 74 µs of a request against a floor of 24.

Figures are shares of the executors' samples, from `perf record --call-graph dwarf` under `hence bench`: the `quick` profile on five cores of a busy host, 100,000 users and
10,000 to 12,000 requests/s, unless a row says otherwise. Each is one pair of runs. Executors took 90 to 120 µs a request, as the host's speed wandered.

| Step, by itself | Before | After |
|---|--:|--:|
| Holes: running memos, in the evening mix | 6.2% | 3.5% |
| The same where 44% of requests are reactions, as a card's rate of change is on a fleet (50,000 users, 7,000/s) | 10.7% | 2.6% |
| A circular log in place of a hash table of boxes: recalling memos | 13.7% | 13.7% |
| That log on huge pages: recalling (executors of both kinds in one run; their CPU fell 4% in each of two more) | 14.9% | 11.2% |
| `mergeNewest` with no sort | 8.5% | 7.6% |
| Options found by interned keys | 1.9% | 0.7% |
| One table a machine: executors' µs a request, when one of three is killed every 12 s (250,000 users, 9,000/s). Other roles were 0 to 3% quicker too | 99.7 | 92.2 |
| The same with no kills: recalling | 14.6% | 16.1% |

**The floor was not reached.** Functions are still about 60% of an executor's time, which is over twice the floor. None of the steps that were tried and left would give 3% of a request.

## A reaction runs nothing

Say that a card changes r times for each time that it is shown, and E tables hold it. Then rE / (1 + rE) of its uses must compute it. With r = 0.006 that is half for 168 executors.

| Option | |
|---|---|
| Share results on a machine | E falls only to the number of machines: 46% at 141 of them |
| Move counts out of Murmurline's memo | Only that app gains, and every timeline pays 40 more reads |
| A ring of notices from the cache, in place of checking | It saves no run. And every executor reads every change, which also grows with the fleet. Not built |
| **Write the new count into the kept JSON** | No run at any E |

That is right only if the run did nothing with the number but copy it. QuickJS reads a float's value through one macro, and copies a value with its whole tag, of which it uses half.
So a count is handed to a memo as a float with a mark in its tag, and the macro notes marks. A payload in a NaN would have done too, but a program could forge that with a typed array.
Without rule 630, two of the simulation's first five seeds fail.

A memo that gets another still runs again when that one's count changes, though the inner one does not.

## One table a machine, after all

With holes, executors on 49 machines still took 160 to 170 µs, against 129 on 7. They were young: each lived about a minute, and users return every 27 s. So we took much of the rest for first runs, which the
profile, having no stacks, could not confirm. That the shared table helps there **has not been measured**; the rows above had one or two executors a machine.

A lock would be held by executors that die or freeze. But an entry says by itself which code, argument, snapshots and rows it holds for, so any whole copy is right. So the log and its index promise nothing, and a reader
copies an entry out and checks a checksum. That costs 1.5% of an executor. A hit writes nothing, so an entry's lines stay shared between cores. The table that each executor had to itself is at 4cfb83aa.

## Wrong guesses, and what was left

- **Fewer trips to memory gained nothing at first.** The log needs two where the table needed four, but the time was in the prefetch instructions, about 100 ns each: they wait for the page tables.
- **The sort was little of a merge.** Most is looking up ten feeds, and allocating. Reading their older entries in batches saved a needless prefetch of 0.7%.
- **Heaps on huge pages** took another 2.6 to 3.4% off an executor, for about 20 MB each. The trial collapsed live memory, which [has cost p99 before](purging-off-the-serving-threads.md), so it was left.
- **The program's code on huge pages** gained nothing: 7.1 s of CPU against 6.8.
- Not built, for their small shares: finding a card's fields without a scan (0.5%), switching drafts (0.1%), encoding the answer (2.2%, mostly copying), and ids that stay native between reads (under 2%).

## A user's past

| Median ms of a call from one client, on two cores | Before | After |
|---|--:|--:|
| A timeline with no unfollows; with 50,000 | 0.64; 6.0 | 0.29; 0.35 |
| Taking ten from the front of a map of a million; after a million removals | 6.7; 483 | 5.5; 6.4 |
| The same for a set | 13.5; a 503 | 3.2; 4.0 |

Murmurline read all of a user's unfollows. It now reads 100, and asks about each author only if there may be more. The cache answers that first page in place, where it used to unpack it.

A store walked every removed element before a page. It now keeps **gaps**: stretches of names that a key lacks at some time (`store/src/history/gaps.rs`). One mark for a queue's front would have been simpler, but a job that is stuck there,
or two priorities, would defeat it. Gaps are in memory, so the first page on each replica, and after a restart or an import, still walks: 1.0 to 1.2 s for a million, on a worker.
The model test failed at first because its own import left out the unfolded records. It fails without each of the four conditions that keep a gap true.

## Checks

420 seeds of the simulation passed, 140 of them with the shared table. `hence-check run --short` passed before that, on two cores. With it, seed 503955 gave no wrong answer, but **failed** convergence: `hence verify` took 16 s after the last restart.
Requests to etcd timed out for 13 s, so no ledger had a leader, while two other clusters were being started on the same two cores. Without those, the seed was run once more, and passed.
