# A late first call counts in the next window

An independent check found this in a record of the guide's rate limit, and then repeated it with no fault. It is open.

## What happens

A call adds 1 to a key that has no date, and gives it the end of the call's window. It is held up, and is saved after a call of the next window. That window then counts 2 with one call.

The newer call found no life to end, so the key's `ended` is still zero and the late add applies. `Life::give` then ignores the late date (`lattice/src/life.rs`).
Nothing makes the late call run again, as `executor/src/fence.rs` lets the date of a key that was not read be 30 s late.

## Ways to mend it

Neither has been tried.

| Way | Its price |
|---|---|
| Fence a run at each date that it gives to a key which it also changes, read or not | Only a request's first two runs can be fenced so, or a life of 1 ms could never be saved. A third late run would still count wrongly |
| Drop a record's writes to a key if its own date had passed when the key was given a later one | It is exact, but changes what stored records mean. Stores, caches, relays and the simulation's model must all agree |
