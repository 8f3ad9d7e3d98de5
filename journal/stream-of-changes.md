# A stream of changes

## The problem

A trial app sent its changes to a warehouse by `ctx.send`. Sends have no order, so 40 of 200 deleted posts stayed alive there after a short outage of the receiver.

## Options

| Option | |
|---|---|
| A log of operations, from the ledgers or the backup | The receiver would have to merge as stores do, and an absent reader would hold up trimming, or keep erased values |
| A set of changed ids, with machinery of its own | A prototype on the public API left 0 of 3,000 keys different. But it had no first copy, and missed imports, expiries and writes by other code |
| **That set, kept as an index** | Chosen. Indexes already had an answer to each of those: builds, sweeps, and ledgers that refuse code without the index |

Only the sweep differs. An index's removes a dead entry, and a stream's adds one for the deletion. An index's list of each record's entries is how a later build finds the records that were deleted while the stream was not deployed.

## Versions

The prototype had one reader that never lost its session. A reader that restarts may read an older snapshot than the last, in which an entry that has since been removed is still there.
It would store the older state, and nothing would correct it. Making `done` a barrier is not enough, as a reader can die before the answer.
So each batch has its snapshot's time, and the receiver keeps the highest. This was found by reasoning.

## Against PostgreSQL

In one run, four readers with the guide's code kept a table in PostgreSQL 15, while 146,850 puts and deletes went to 20,000 ids in 33 s. Readers were killed twelve times, PostgreSQL was crashed once, and a storage node and a gateway were killed.
No row differed 0.8 s after the last write. That is 4,500 changes a second, with everything on four cores of a machine with a load of over 100, and a development build.

`scripts/scenario stream` then offered the goal of 50,000 a second to an optimized build on eight cores, through eight kills. The table was right after every run, and **the goal is missed**.

| | Written a second | Until the table was equal |
|---|--:|--:|
| 8 shards, and a sweep for every put | 37,500 | 25,100 |
| [No sweeps for puts](indexes.md#sweeps-that-had-nothing-to-remove), under `perf` | 34,400 | 28,500 |
| 64 shards, and `psql` without Debian's wrapper, under `perf` | 36,800 | 32,800 |
| The same, twice | 39,800 and 41,800 | 34,200 and 34,700 |

We expected the sweeps to be the limit, and they were not. Stores took over half of the CPU. To read a page of a set on another thread, a store copies and sorts all of that key's changes since its last fold (`History::excerpt`).
So each pass over the shards costs the stores all the stream's recent changes, however few it finds. More shards help only because a pass then carries more, and so there are fewer passes.
The cure is an excerpt with only the changes that the page can reach. It is not built. PostgreSQL took up to 1.5 cores, a fifth of that for a new connection with each batch.

## The command

| How `hence changes` learns that a batch is stored | |
|---|---|
| It has been written to a pipe | A receiver that is killed loses what the pipe held |
| The receiver answers each batch on a second pipe | No existing program speaks that |
| **A program is run for the batch, and exits with 0** | Chosen. It works with `psql` and `curl`, at the price of a process for each batch |

## Changing the shards

An independent try went from 8 shards to 16 under a running reader, which silently went on with the first 8. Going down would also have stranded the deletions that waited in the higher shards.
A reader that exits when the number changes would mend neither that, nor a reader that is given its shard and started again. So such a deploy is refused.
The number is in the name of an empty family, which the map already remembers after its code has gone.

## What is left

Only registers have streams. A map's clear would have to name the fields that it removed. The simulation has no stream, but [`hence-check` does](checking-four-features.md).
Rankings were not built in. The guide has a [tested recipe](../docs/guide/modelling.md#a-top-ten) for one.
