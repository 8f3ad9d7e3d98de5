# Not running the function

**Problem.** A timeline decoded 28 posts, built 20 items and encoded them again, though the items are the same for every
reader. Functions were the largest cost of a request, and tuning the engine had run its course.

Figures are CPU µs a call from `cargo bench -p hence-bundler -- 3000`, on a real cache, where every call has a new snapshot
and so checks every memo. Each is the median of 25 batches in one run on a busy host: trust the ratios.

| Murmurline | As at 3a8b790 | With memos and `mergeNewest` |
|---|--:|--:|
| Timeline | 30.5 | 10.3 |
| for a user with an unfollow; with a block | 36.5; 36.5 | 15.4; 21.2 |
| who pulls from 5 authors; from 50 | 41.7; 60.1 | 14.6; 28.5 |
| Thread | 6.5 | 4.5 |
| **Timeline, with every card computed** | 32.1 | **60.4** |
| **and every read missed** (the runtime's part only) | 49.5 | **101.3** |

**A cold card costs twice what it did, which misses our aim.** A run is an async function, three reads and an encoding, where
the old loop shared three `getMany`s among twenty cards. Its profile is flat. Memos break even when 57% of cards are found. On
`evening.json` at a fifth of its size and 6,000/s, executors took 62 µs a request against 82 (one run each, on a busy host).
`wide.json` has not been compared. A kept card takes about 600 bytes, in each executor that uses it.

## Checked, not invalidated

The first sketch kept memos valid with the cache's changes. But the cache is now in another process, executors hear of no
changes, and an idle one should cost nothing. So a result is checked when it is wanted, and no message can be lost.

| Checking a warm timeline, with 25,000 users | µs |
|---|--:|
| Look up each of the 68 keys again (97d8e7d) | 16.5 |
| Remember where the index led, and see that it still leads to the same row (230c3ce) | 12.0 |

We expected the lookups to wait for memory, and prefetched them. They took 85 ns each with everything in the processor's
cache: hashing, probing and comparing ids. A table of last changes by hash was considered and not built. It is one load too, but
it would not tell the cache that a row is in use, and the writer would have a new duty on which answers depend.

Prefetching all the keys of an id before a run gained about 5% of a cold timeline, in one pair of runs.

## A result that stays text

| Option (only the last was built) | |
|---|---|
| Keep the decoded object beside the text | Twice the memory, and [small objects cost as much to fetch as to decode](values-in-javascript.md) |
| An opaque handle, with a method to open it | Fast, but every app must learn it, and a filter would be awkward |
| An exotic object that holds a copy of the text | A field is found and decoded alone. Anything rarer is asked of a decoded twin |

The text is copied into the engine's heap, so it is billed to its call, and an engine that is freed whole leaks nothing. A field
costs about 125 ns, which is more than we guessed: when the filter read every card's id, author and parent, a user with a block
took 25.7 µs. Murmurline now reads only the fields that a filter with something in it needs.

## Runs that miss

A run could be dropped at a miss and begun again, with no state to keep. But a chain of n misses would cost n² reads, and a
function's CPU limit would depend on the cache. So a run waits, as a small call of its own. It has its own queue of promise jobs,
which is what tells whose read, `Date.now()` or `Math.random()` something was. Two requests never share a run: they are at
different snapshots, and the saving would be one run.

At first a timeline that missed everything took 169 µs. The time went on promises: two functions for each, and a promise and three
more for each input of `Promise.all`. Without those it took 85, and any function's three missed reads went from 5.3 µs to 2.1.
Smaller short cuts (iterators, `await`, size classes) took 6% off a timeline. An empty function costs 0.4 µs, and was never the cost.

The time or a random number in a memo makes the result unkept, and is not an error, since packages call them unasked. **A module's
variable that changes is not noticed.** The reference says so.

## Merging feeds

A merge in the feeds' one causal order needs a stamp on each entry, in stores, changes and caches, and entries have none. So it
goes by value. A plain merge of the feeds' fronts would let one late entry bury all those behind it. Instead the newest entries
set a cut, each feed is read down to that, and what was read is sorted. The result does not depend on what was cached.

Each feed was at first read `limit` deep, and repeats were removed afterwards, so `[1, 2, 3, 3, 3]` gave `[3]` for a limit of three. An
independent check found that. Our property test could not: it removed repeats from its own input. Reading every feed whole would cost
all merges for a rare case. So a merge now goes on in rounds, each four times deeper, with only the feeds that have not yet given `limit`
distinct entries. Our first fix went on with any feed whose last entry was above the result's lowest. The simulation failed 13 of 30 seeds
on it: feeds that were merely out of order were read deeper too, and a reversed one would have been read whole.

## A module's variables

A memo that reads a variable which each call sets gives one user another's result. Freezing variables would break packages that keep
caches, and watching them needs a hook on every load in the interpreter. So `hence dev` runs recalled memos again, and compares.
The switch is in the bundle. A cluster's setting would slow the other apps of a cluster that `hence dev` attaches to. Within one outermost
run each memo and argument is checked once, or a recursion that memos make linear would be exponential in development alone.
It finds only what the developer's own calls show.

## Evidence

Each of the eight places that keep rules 35 to 40 was taken out alone, and a seed below 14 then failed on a wrong value. The
simulation does not use `Date` or randomness in a memo, or memos that throw: `runtime/tests/memos.rs` does. Bookmarks race with the
writer only on real processes, in `cache/tests/stress.rs`.

Writing bookmarks showed a hole in the cache's reader. A row's id could be read just after its segment was freed, and just before
the epoch moved. Such ids are not unique, and large decoded values are kept by them. That read is now a miss. No test had drawn it.
