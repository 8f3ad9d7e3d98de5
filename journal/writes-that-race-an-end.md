# Writes that race a clear or a date

## The question

A request with no guard reads a key, and writes back something that it made of the value. Meanwhile another request clears the key, or gives it a date that has already passed when the first begins, and the first sees neither.
Its write can then begin the key's next value, with old data in it. Is that a bug?

## What is promised

| Promise | Does it hold? |
|---|---|
| Nobody sees a write without its causes | Yes. The two requests are concurrent, so neither is a cause of the other |
| A clear wipes every write that it saw, and a concurrent write for everyone or for nobody | Yes. This write is concurrent, and stays for everyone |
| The first write after a date begins the key anew | Yes |
| A request that straddles a date carries nothing into the next value | It does not straddle one. It began after the date, and other users' writes may appear late |
| Expired data never comes back | No expired write does. The app has made a new one, as it may into any other key |

So it is the race that a `put` has with a `delete`, or that two increments of a register have with each other. A guard is what makes a read and a write one step, and `retire` what makes an end final.

## Could it be prevented anyway?

| Option | Why not |
|---|---|
| Run such a request again | Neither it nor its ledger knows of the other request, which another ledger may have saved. To learn that, every mutation that reads and writes a key would wait for all ledgers, and would stop in a partition |
| Drop the write as it is folded, if its request read the key and missed the end | Hence cannot tell whether a write holds what was read. So it would drop acknowledged writes that owe the old value nothing, such as an add after a look at a set's size, and break the third promise above. A clear would also have to leave its stamp, and so the id, on disk |

It is no bug, and nothing was changed. `with_a_guard_no_call_carries_a_value_past_a_clear…` in `crates/hence/tests/end_to_end/slow_calls.rs` shows that a guard rules it out.

A plain `clear` also forgets when the key's last life ended, unless its request has looked the key up. So a late write of that life, which is concurrent with the clear, may stay.
The second promise covers that. To prevent it every clear would have to read its key, and so wait for a store.
