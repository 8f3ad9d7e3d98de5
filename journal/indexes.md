# Indexes

## The problem

A trial of a social app's next features needed eight indexes. Each that was written by hand in the obvious way went wrong for good, with no error, in 15 to 50 of 50 races.
Two concurrent puts each remove the entries that they saw and add their own. One value wins, but both sets of entries stay.

## Keeping entries

A prototype on the public API had tried three ways, over 16,670 snapshots:

| Way | Wrong snapshots |
|---|--:|
| Add all entries, and check each against its record when reading | 0 |
| No check when reading | 8,365 |
| Add only the entries that changed | 7,666 |

We took the first, with one change. The prototype's put reads the record's old entries and removes them. Here a put only adds, and a job does all the removing.
That keeps `put` synchronous and free of misses, and leaves one place that removes. The job was needed anyway, for erasure.
The executor derives it from the request's writes, so deletes, clears, dates and callees need no code of their own.

**Expiry broke the prototype's argument.** It rests on a beaten put staying beaten. But a key that a sweep finds expired may be renewed by a request that began in time, and its value is then back without its entries.
This was found by reasoning, and not by a test.

| For a key that expired less than 30 s before the snapshot | |
|---|---|
| A sweep or a build comes back later | The first design. A build over 100 keys with dates of 300 ms had not ended after 100 s, as they were never live and never old. It also had a hole: its listing left out keys that had just expired, so a slow renewal could bring one back with no entries, for good |
| A build comes back only until the key's date has changed | Not built. A renewal changes the date too, and every build would still wait 30 s |
| **Builds and sweeps read the value as if it were live, and the listing has the key** | Chosen. Entries may be a superset, and every date already has a sweep 30 s later. Nothing waits, and the loop has gone |


## Knowing that an index is whole

| Option | Why not, or why |
|---|---|
| The map says that it is built | A request with a stale map could read a snapshot from after a rollback. Memos, live queries and restores would each need more code |
| Ledgers have old code mark the index stale | Every write pays a second trip until someone drops the index, and all go to one key |
| **A max in the app's data, which a page reads** | It is in the snapshot, so memos, live queries and restores need nothing. A build that was overtaken cannot undo a closing |

None but the last was built. Its marks are cluster times, so closing need not read a key that may be lost.
The price is that an import closes all its app's indexes for as long as it runs, since the map does not know which families it names.

## Knowing that it has changed

A hash of the function's text misses a changed helper, and pages then lack records with no error. A hash of the whole bundle would rebuild on every deploy.
So the deploy walks all that the function can reach in the engine: closures, tables, patterns, private fields. The bundler could not do that through a wrapper round `index`.

## Ordered ids

An ordered id begins with its request's time in microseconds, which is above that of every request that it sees. A guard's chain could share one time, so each link is now a microsecond later than the last.
Within a request, the length of its log of writes gives the order. That log already goes to callees and comes back, so no message changed.
Ninety seeds of the simulation (guards, clears, jobs) passed with that change.

## Sweeps that had nothing to remove

A profile of a build was flat, so we went by the work that it asks for. Sweeps stood out, as each reads two cold keys, and is a job and a commit of its own. The same made an indexed put cost 3.4 to 3.9 times a plain one.

| Sweep | What became of it |
|---|---|
| After a build's call, of every key | Only of ids that the listing found with entries. The others were swept in case a write raced with the call. Now a sweep that finds the index unbuilt runs once more 30 s later, and a build's call is fenced at that. With the second sweep taken out, `records_that_are_deleted_as_a_build_passes_them…` fails |
| After the first put under an id that the request made | None. No other request can know the id |
| After a put to a family that has only streams | None. A stream's sweep acts only on a record that has gone |
| After any other put | Kept. One job for each shard and second would need every indexed write fenced at that second's end. Not built |

The runtime tells the executor of the second and third as it runs, so the manifest did not change. A callee on another executor tells nothing, and so is swept.

Two races can still leave a dead entry until its record is next written. Neither changes a page, and both were found by reasoning. In one, a client with no token overwrites a new id, and a ledger with a slow clock stamps that below the first put.
In the other, two commands build one index at once, and a call of the slower is under way just as the quicker finishes.

## Figures

All are from `scripts/scenario indexes`, on an optimized build without a profile and eight cores of a busy host. Some runs were under `perf`.

| Goal | Before those changes | After |
|---|---|---|
| A cached page of 20 costs at most 1.5 times a `getMany` | 1.9 to 2.3 times for the read, and 0.9 to 1.8 for a whole call | **Missed** for the read: 2.0 to 2.2. A whole call is 0.9 to 1.5, which is mostly noise. A list of a million costs what one of a thousand does, and ten million was not tried |
| A put with one index costs at most twice a plain one | 3.4 and 3.9 times, under a new id that the caller gave | 1.2 times under the request's own id. **Missed** otherwise: 3.0 to 3.8 under the caller's, and 4.6 when it replaces a record |
| A build does 100,000 records a second on 8 cores | 55,000 and 37,000, at 103 and 124 µs a record | **Missed:** 68,000, 66,000, 71,000 and 54,000, at 64 to 86 µs. With the records in a thousand lists, one run did 89,000 at 41 µs |
| One busy `in` does not limit the cluster | | Not built: one list lies on one range |

A build's changes were measured only together: fewer sweeps, one `getMany` for a call, and ids in the stores' order. That order has a price, as entries then come in no order, and
with one long list the stores' serving threads are the limit. They sort each change to a busy set by its member, to keep its size, which no index asks for. About 2 s of each deploy is the listing, during which nothing is built.

## Tests

`hence/tests/end_to_end/indexes.rs` compares pages with a scan in the same request, through deaths, builds, rollbacks, an import and a restore. `hence-check` does so in its neighbour app, under all its faults.
One run of `hence-check run --short` made 3,521 comparisons, and none differed. The witness app has no index, so that its imports take as long as before. No test was replaced. Two of the new tests failed at first, as they took the lines of `hence state` for JSON.

## What is left

[The upkeep of indexes](index-upkeep.md) has what was changed later, and what is left now.
