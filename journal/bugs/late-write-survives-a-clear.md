# A slow write put an expired cart over the new one

An independent test of dates found this. A call read a cart before its date and wrote it back after it. Meanwhile another had begun a new cart with `clear` and `put`, or had renewed the key late.

**The cause.** A write to a key that had been read could be 30 s late, as the key's `ended` was to drop it. A clear and a late renewal both forgot `ended`.

**The fix.** A run that reads a key and changes it is saved before that life ends. A late renewal forgets nothing, and a clear by a run that knows the end is followed by it. See [late dates](../late-dates.md).

**The test.** `slow_calls::what_a_slow_call_has_read_stays_out_of_the_keys_next_life`, and the simulation's `lives`.

**The cost.** Such a call runs again if it straddles the date.
