# What is left in an executor

**Problem.** Executors were the largest row: 39 µs a request at 60,000 a second on one machine, against a floor of about 19, and 180 at the peak on a fleet.
The aim was a third less. **It was missed:** reads cost about a fifth less in a loop, but a real cluster's executors only 2 to 3% less.

## How it was measured

A throwaway program drove one real `Executor` with a real cache and no sockets: Murmurline's timelines and threads in turns of 20, with 30,000 to 200,000 users, 21 pulled authors a page, reactions, and 6% of
requests from new users, whose misses it filled. It timed decoding, running and encoding. Variants shared one core at the same time, so they had the same noise, and their answers had the same hash.
All were builds with 16 codegen units and **no profile**, on a crowded virtual machine. A trained build already inlines some of what was inlined here, so it may gain less. Each row is one run.

| Step | Before, µs | After |
|---|--:|--:|
| Together: a glance of two entries, given entries not copied, ASCII by words, one search for an absent field, tighter prefetches | 29.2 | 25.8 |
| Of which: four records on their way, and not two (three runs) | | 0 to 1.7% less |
| Of which: a turn's rows prefetched by the ids in its arguments (three runs) | | 0.6 to 1.1% less |
| A record's checksum taken as it is copied, and its handles checked together | 21.9 | 21.1 |
| Murmurline's merge is `dense`, which now drops feeds before it copies their ids | 21.1 | 19.8 |
| **All of those** | 24.2 | 19.8 |
| A card with no `Promise.all` and two async calls fewer, at 1.06 misses a request | 33.8 | 32.8 |
| A glance of eight entries after `dense` | 38.3 | 37.2 |
| All the changes to merges alone | 43.1 | 37.2 |
| The same where 20 famous authors fill most of each page. Without `dense` it is 34.2 | 33.7 | 29.7 |
| Another app: five entries of a feed, and a `getMany` of them | 8.4 | 7.9 |
| A query that reads nothing | 2.1 | 2.1 |

**A real cluster showed far less.** It had 500,000 users on five crowded cores, at 14,000 requests a second. Both builds ran the new app, in turns, and the new one had other roles' changes too.

| Executors | Before, µs | After | Caches and ledgers, before; after |
|--:|--:|--:|--:|
| 3, without the glance of eight | 83.5 | 81.0 | 45.8; 46.3 |
| 2 | 85.3 | 82.8 | 50.6; 49.6 |
| 2 | 81.1 | 79.7 | 48.7; 48.0 |

That is 2 to 3%, which the host's drift could explain. Running functions fell from 64% of an executor's samples to 61%, and one point of that has only moved to the new prefetch. Merges kept their share of 9 to 10%.
Each run adds a post by each famous author, so by then their feeds probably went deeper than a glance, whose entries are then offered twice. With the old app on the new build, merges took 8.1 and 8.7 µs, against 7.9 and 7.6 with `dense`.
Nothing was measured near the top rate, where turns are longer and more like the loop, or on a fleet. Routes, indexes and jobs were not timed.

The prefetch after a fill, the calls in boxes and the sweep of descendants do nothing in the loop, where the filler shares the core and few jobs are in hand. They were **not timed by themselves**.

## Wrong guesses, and what was left

- **A lean path for a query that hits has little to win.** A query that reads nothing takes 2.1 µs in the loop, from its request's bytes to its answer's. That includes the seal of the top level, dates and the noting of
  reads, so those fixes cost a call a fraction of a microsecond. In a cluster the same steps take several times as long, probably because their code and data have left the processor's caches between turns.
- **The first glance suited the wrong data.** It was tuned on pages where each pulled author has one post at most. In both benchmarks the 20 most followed accounts post every 30 s, and soon fill most pages. A profile of a real cluster showed it.
- **A profile for the engine's C** gained 1.5%, though gcc was trained on the very load. That is not worth a second kind of profile.
- **A flat timeline** gained nothing any more (29.2 and 29.2), and neither did asking for the filters' sizes before their members (29.1). With no filters at all it is 26.2, where one user in six has some.
- **Recalls wait for memory, and no order of the trips helps.** A card needs a bucket, a record, a line of the index and a hint, in four pages. Eight records ahead gave 2% less to 1% more, all at once 1 to 5% more, and
  prefetching the index between the copies 1 to 4% more. Leaving out the hints would gain 0.5%. Recalls are still a fifth of the loop.
- **Rounding lazy objects' blocks up** to few sizes could not be told from noise, and was undone.
- A cache's log had lost 35 of its 210 huge pages after a few minutes, as freed segments were given back to the kernel.

What remains is flat. No function has over 9% of the loop, and the interpreter has 7%. In a cluster at 14,000 requests a second, a sixth of an executor is system calls.
