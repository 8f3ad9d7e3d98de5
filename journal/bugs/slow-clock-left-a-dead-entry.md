# A slow clock left a dead index entry

**Found by** reasoning, when first puts were spared their sweeps.

**How it showed.** A client with no token overwrites a new id, and a slow ledger stamps that below the first put. The overwrite's sweep finds its own value live. Then the first put wins, and nothing sweeps the loser's entries.

**Fix.** A first put that has no sweep is fenced 30 s after the time in its id. A sweep that leaves entries of such an id before then schedules one more for that time, which all its puts share.

| Tried first | Why not |
|---|---|
| Have the overwrite's own sweep wait, with a fence of 3 s | It needs no further job. But an overloaded ledger would make first puts run again, and then with sweeps |
| The same with 30 s | A busy new record would keep its dead entries for that long, and slow its pages |

**Test.** `a_put_that_comes_below_a_new_ids_first…` in `crates/runtime/tests/indexes.rs`.

**Cost.** One more job for a record that is put within 30 s of the time in its id, other than by the request that made the id. That includes the first put under a client's own UUIDv7. It was not measured.
