# A late first call counts in the next window

An independent check found this in a record of the guide's rate limit, and then repeated it with no fault. It is fixed.

## What happens

A call adds 1 to a key that has no date, and gives it the end of the call's window. It is held up, and is saved after a call of the next window. That window then counts 2 with one call.

The newer call found no life to end, so the key's `ended` is still zero and the late add applies. `Life::give` then ignores the late date (`lattice/src/life.rs`).
Nothing makes the late call run again, as `executor/src/fence.rs` lets the date of a key that was not read be 30 s late.

## What was tried

| Way | Result |
|---|---|
| Drop a record's writes if its own date had passed when the key was given a later one | Not built. It loses a write that outlasts its own date while other requests keep the key alive |
| Keep when a life was first dated. A late date from before then becomes the end of the previous life (4e5728f6) | It passed thirteen forms of the case and an independent record, but **lost an acknowledged write**, and was taken back. A key may have had a value long before its first date, and the new end dropped other slow requests' writes to it. [A second reading](../runs/read-by-a-newcomer.md#a-second-reading) found that |
| Fence a run's first two tries at each date that it gives to a key which it also changes | Built, and not run. It loses nothing, and mends any window that is longer than a request. But a call that straddles a window's end would always run again, so the outside case `expiry_clears_its_key_twice`, which must go on passing, could not be set up |

The second way had two more faults. It reused the field that keeps the time of the latest date, and so dropped a rule that 6e8331e6 documents: a date changes nothing if it had passed when the key was given a later one. We took that rule for a bug.
Going by the later date's stamp in its place failed 1 seed of 100 under `--focus dates`, probably because a request's time can be below the stamp of a write that it has seen. CI ran no seeds with that focus, and now does.

## The fix

The executor [looks up](../late-dates.md) the key's date. If the key has the call's own date already, a late add expires with that window, as before. If it has none, the run is fenced at its own date.
A function may outlast its date every time. So if the run is late, the executor reads the key again. If nobody has dated it since, the add has expired and is left out. If somebody has, the call runs again.
No write is dropped from a key that others have kept alive, which is what the second way did.

It costs a lookup for each call, and a second read or a rerun for a first call that straddles a window's end.
Tests: `a_late_first_call_is_not_counted_in_the_next_window` and `a_slow_call_counts_in_a_key_that_others_keep_alive`. `lattice/tests/lives.rs` has a test of each loss above.
