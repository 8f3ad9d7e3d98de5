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

## Figures

These are of a development build on three cores of a machine with a load of 300 to 800, in one run each. They are rough, and every goal is missed or unmeasured.

| Goal | Seen |
|---|---|
| A cached page of 20 costs at most 1.5 times a `getMany` | 6 times: 608 µs of CPU against 103, in lists of 1,000. Ten million was not tried |
| A put with one index costs at most twice a plain one | 3.2 times in the function: 17.8 µs against 5.6. Its sweep is a further commit |
| A build does 100,000 records a second on 8 cores | 6,200 and 4,400 a second, with the whole cluster on those three cores. Its sweeps took twice the CPU of the build itself |
| One busy `in` does not limit the cluster | Not built: one list lies on one range |

## Tests

`hence/tests/end_to_end/indexes.rs` compares pages with a scan in the same request, through deaths, builds, rollbacks, an import and a restore. `hence-check` does so in its neighbour app, under all its faults.
One run of `hence-check run --short` made 3,521 comparisons, and none differed. The witness app has no index, so that its imports take as long as before. No test was replaced. Two of the new tests failed at first, as they took the lines of `hence state` for JSON.

## What is left

- Speed. A page calls the function again for each item, and runs its loop in JavaScript. A put to an id from its own request's `ctx.uuid()` needs no sweep, nor does a record that no request touched during a build.
- Spreading one list over several ranges.
- The command line drives a build and holds its ids in memory. If it is interrupted, pages throw until someone runs it again, and it starts from the beginning.
- An import could close only the indexes of the families that it names.
- The simulation has no indexes, as it has no command line to build them.
- Waiting sweeps are exported with the other jobs, so such an export goes only into a stopped app.
- No independent check has tried indexes, or read the addition to `hence-check`.
