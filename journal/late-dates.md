# Requests that cross a key's date

## The problem

Independent tests repeated four losses and three wrong answers in [expiry](expiry-in-values.md), each with no fault. All but one were requests that began before a date and were saved after it.
The simulation had found none of them, as its model of dates copied the code's rules.

We first wrote down what a user may rely on, and tried designs against that in a small model: one key, three ledgers, references, guards, stalls and skewed clocks. Its checker saw only the history.

## The options

These are the histories, of 20,000, that broke each property. Lives there are about as short as requests, so the counts are no forecast.

| Property | Before | Stricter fences alone | **Built** |
|---|---|---|---|
| A write stays until a clear, or a date that was not replaced in time | 4 | 0 | 0 |
| What a request read stays out of the next life, if it saw the date | 14 | 0 | 0 |
| A date that has seen all the others counts | 78 | 0 | 0 |
| A write does not outlast its own date | 173 | 40 | 0 |
| A write after a past date is kept, or its request throws | 972 | 0 | 0 |
| Expired data never comes back | 1,114 | 1,113 | 1 |
| A replaced date does not count, even beside a concurrent one | 69 | 0 | 50 |
| What a request read stays out of the next life, if it did not see the date | 206 | 145 | 146 |
| Reruns, for 152,142 mutations | 15,064 | 31,169 | 28,546 |

The one return was a session that read its own past date while a concurrent later one lay above its snapshot. Such a read now runs again, which was not modelled. Nor were the last two parts below.

| Passed over | Why |
|---|---|
| Judge every record at its stamp | A late renewal then gets 200 and loses the value. A late plain write begins a life with no date |
| Name each life, and drop writes to an earlier one | It drops acknowledged writes that merely raced a clear, and needs a field in every head |
| Forget the least of three concurrent dates | A key then expires before a date that should count |
| Leave out every write that is late for its own date | It loses writes to keys that others have kept alive |
| Fence a run at every date, however often it is late | A slow call on a key with a short sliding date would never be saved, though the key never expires |

## What was built

- **A lookup** (`executor/src/lives.rs`). A run that dates a key learns the key's present date, so that a renewal can be fenced there.
- **Two forms of date,** from level 2 on (`lattice/src/life.rs`). They cover a date that the run could not see. A late `Renew` does nothing. A late `Begin`, from a run that took nothing from the key, goes into the next life with its own writes. Stored records keep their meaning.
- **A second look** (`executor/src/fence.rs`). A request that misses its fence reads the keys at the ledger's time. If others have renewed them, the same attempt goes out with a later fence; for keys that it has read, only from its third run.
- **A lead** (`executor/src/ahead.rs`). If a key really expired under the second run, the next takes as its time that at which it should end, and waits for it. An existing test renews 1,000 keys of which one expires every 30 ms. It had passed only because its third run brought expired keys back.

## Wrong guesses

- The second look first used only the cache. With a cache of 1 KB, or one that had fallen behind, requests were never answered (seeds 23 and 45 of `--focus dates`).
- A record's earlier dates for a key were first saved as renewals. One of them could take the key over, and the last date then revived it (seed 33). All now repeat the last.
- A lead was first given after three runs, and was taken back unless a key's last end was the very date that the run had seen. An independent test starved a slow call of a rate limit, whose key had had several windows since.
- Only a third run was at first given the second look, so a call of 16 s with a rate limit of 5 s ran out of time.
- The looser test of a lead then looked at a snapshot below the run's time, and missed renewals in between. An independent test paused the serving nodes, and a live key was read as empty. A date now counts only once that snapshot has reached it.
- The fence first took a key's date from the run's reads. A memo lends each of its keys the dates of all, so the same test starved a write to a key that never had one. Another test had a clear take such a date for its key's last end, which dropped a slow add. Both are now looked up.

## What cannot be had

- **A date that a request did not see, and that had passed when it began.** Its write is either dropped or begins the next life with what it read. The guide promises that the next write begins the key anew, so we keep it, as in a race with a delete. A guard or `retire` settles such a race.
- **A call on keys that expire more often than a commit takes.** It must be saved between two of their dates, unless something holds the keys. It gets 504. `sim/src/overload/dense_dates.rs` has the expected failure.

## What remains

A key kept two dates, so a request that replaced two concurrent ones and missed a third could leave a replaced date in force. That is the seventh row of the table, and it failed 2 seeds of 200 in the simulation.
From level 2 on a key keeps seven, and beyond that merges the two that lie closest (`lattice/src/dates.rs`). No key expires early for that, but with eight or more a replaced date can still count.

It now prefers two of which the later date was also given later, as no snapshot can tell that they were merged. These are the trials, of 10,000, in which a replaced date counted.
Each has random concurrent dates, and then an earlier one from a request with a random snapshot.

| Dates, and the request's references to them | The closest two | Those in order first |
|---|---|---|
| 12, and none | 1,476 | 31 |
| 12, and three | 4,235 | 3,362 |
| 40, and none | 3,294 | 850 |
| 40, and three | 4,636 | 2,751 |

No fixed number is exact: a request may have seen any of the dates, and the answer is the latest of the rest. Keeping all is no way out. A key that is renewed 2,500 times a second would have 7,500 after a ledger's stall of 3 s, and a store keeps
the key's life after each of those changes. Nor can such a request be refused, as neither it nor its ledger knows of the dates that it has missed.
`lattice/tests/lives.rs` has the expected failure.

A last look for a small fix found none, and built nothing. A request could list the dates that it replaces, but the one that it missed is the one that was merged away, so nothing has it to fall back on.
Merging into the earlier date would expire keys early, which loses data. Keeping all only until the frontier has passed them does not bound them either, as a record is folded long after its snapshot was taken.

## The simulation

`check/lives.rs` now holds what a reader would find against eleven promises, and knows nothing of how dates are kept. Which edits survive is asked of the lattice, and `values` shows that every read agrees.
An independent reader found that the first six promises missed three things that the old model had checked: that a date takes effect, that the latest concurrent one counts, and that a past one empties the key. Five more cover those, and what a second reader found.
With the earlier fences and ops put back, it failed 13 of the first 40 seeds: in 12 expired data came back, and in one a write outlasted its own date.
It also found two bugs in this work before any user could: the one above, and a past date that moved a key's last end back (seed 68).
