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
No row differed 0.8 s after the last write. That is 4,500 changes a second, with everything on four cores of a machine with a load of over 100, and a development build. The goal of 50,000 has not been tried.

## What is left

Only registers have streams. A map's clear would have to name the fields that it removed. There is no command that reads a stream, and neither the simulation nor `hence-check` has one.
