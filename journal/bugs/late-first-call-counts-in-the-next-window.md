# A late first call counts in the next window

An independent check found this in a record of the guide's rate limit, and then repeated it with no fault. It is fixed.

## What happens

A call adds 1 to a key that has no date, and gives it the end of the call's window. It is held up, and is saved after a call of the next window. That window then counts 2 with one call.

The newer call found no life to end, so the key's `ended` is still zero and the late add applies. `Life::give` then ignores the late date (`lattice/src/life.rs`).
Nothing makes the late call run again, as `executor/src/fence.rs` lets the date of a key that was not read be 30 s late.

## Ways to mend it

| Way | Its price |
|---|---|
| Fence a run at each date that it gives to a key which it also changes, read or not | Only a request's first two runs can be fenced so, or a life of 1 ms could never be saved. A third late run would still count wrongly |
| Drop a record's writes to a key if its own date had passed when the key was given a later one | It loses a write that outlasts its own date while other requests keep the key alive |
| **Drop them only if that date had passed before the key's present life was first given one** | Chosen. `Life` keeps that time in place of the time of its latest date, so its form on disk is the same. The late date becomes the end of the previous life, just as if its record had come first |

Only the last was built. Stores, caches and executors all judge records by `Life::take`, so they agree. The tests are in `lattice/tests/lives.rs`.

## A wrong guess

The time of the latest date served another rule: a date changes nothing if it had passed when the key was given a later one. We took that for a second fault, and our first fix dropped it. But 6e8331e6 documents it.
It is back, and now goes by when the later date was saved, which its stamp tells. The simulation's own model of lives has both changes.
