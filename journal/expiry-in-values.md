# Expiry in values

## The problem

An expiry was a job, so a key was served until that job had run. After a restart a login code was read 47 s past its date, and after a deploy
that set no more expiries, waiting keys never expired. A renewal could write an expired cart's total into the next cart. Each mend had added a
case, and the mechanism had grown from 91 lines to 1,131.

Now a key's date is part of its value (`lattice/src/life.rs`), each record carries its request's time, and a read is judged at that time.

## The options

| Question | Chosen | Passed over |
|---|---|---|
| Which time judges a write? | Its request's `ctx.now()` | In a model of 20,000 histories, its snapshot carried counts into the next window in 13,250, and its stamp lost 4,040 renewals |
| Where does a record carry that? | In its origin, after a marker that no stamp has, so old logs and backups decode unchanged | Converting them |
| Where does a store keep a date? | In the key's head, so that clears, imports and copies cover it | A row of its own, which every reset would have to hide too |
| What if a record is very late? | It counts as made 30 s before its stamp, so replicas agree even without a fence | Relying on the fence |
| When may a merge drop a key? | A minute after its date, unless a newer run has a head for it | By the time of the merged runs alone. A range that was just copied lies in the oldest run, with its later records in newer ones, so that time says nothing of it |
| What if a key expired above the request's snapshot? | The request runs once more, and takes its time from its new snapshot | Taking the clock's time again. More keys can then have expired, so it needed a limit of two reruns, beyond which a key could be absent and then back |
| How does an export give a date? | As a field of the key's line, whose `value` may be left out | A line of its own, which anyone who filters an export would lose |

Only the first row was measured.

## Wrong guesses

- A relay took a register's put for its whole value. A put does not say whether its key has a date, so the relay now fetches that row with its companions before it pushes them, and rule 44 has gone. That cost has not been measured.
- A relay joins a tick's adds into one, and those may lie on both sides of a date. A cache must then drop its row.
- The rules alone let a slow renewal write what it read from an expired cart into the next cart. So a request is also fenced at the date of a key that it read.
- That fence first used the date that the read found, after the request's own writes. A request that gave a life of 1 ms and then read the key could never be saved (seed 0 of `--focus dates`), and one that renewed a cart before reading it was not fenced at all. It now uses the date from before its own writes.
- A guarded mutation runs on the unsaved writes of those before it, which no view names, and took its time from its own gateway. An independent check by a model found `ctx.now()` going back in a guard's order in 304 of 12,517 calls, with no fault. About one blind write in 400 was then acknowledged and dropped as late. The simulation's model had dropped it too, by the same rule. It now checks the order of times (rule 925).
- A store's own visit to a set, which collapses concurrent inserts, writes a head that rests on older rows. A merge may drop those at the same moment, so keys with dates are not visited.
- Before `ctx.now()` was cluster time, 10 of 33 seeds failed. In eight, requests were never answered. They passed once it was, but for the fence's.
- An unreadable log was thought to come from the new form of a record's origin. It did not recur: all 26 tests of old formats and stored data passed on the same commit. Its cause was not found.

## What it gains

2,500 calls a second added to one counter and slid its date, for 12 s, with slow syncs for 3 s of them. A store's memory reached 36 MB, against 38 MB when
each call had a key of its own, and 330 to 410 MB with the old mechanism. These were single runs of a debug build on a busy machine, so their latencies say little.
The run on one key fell behind its offered load in the first 6 s and then caught up, and a pair of runs on a busier machine could not serve the load at all.

## What remains

- A renewal that does not read its key can be saved after the old date, so others may find the key absent and then back. The guide says so.
- Expired data keeps its space for a minute, also on a full disk.
- The simulation's runs are too short for a store to drop a key. `store/src/tests/dates.rs` covers that against a model, and `end_to_end/dates.rs` on real processes.

## Tests

The simulation's `--focus dates` gives dates to keys of every kind. Its model (`check/lives.rs`) shares no code with the lattice, but was written from the same rules by the same model.
The random models of stores, caches and a request's own writes each gained a series with dates.

`clears::a_key_of_any_kind_expires_at_its_date_however_often_that_is_asked_for` expected a key to outlive its date while jobs were paused.
`dates::a_key_of_any_kind_is_read_until_its_date_and_never_after` replaces it, and checks every read against its own `ctx.now()`.
`scripts/scenario erasing` timed a backlog of expiries, and now times giving the dates.
