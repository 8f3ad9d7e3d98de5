# A shortened date let expired data back

An independent review predicted this, and then repeated it. A slow call read a cart with an hour left, wrote it and renewed it. Meanwhile another gave the cart 100 ms, and a third began a new cart. The expired items replaced that.

**The cause.** No fence can know a date that its run did not see, and the fold took any late date for one that was meant to outlast the old life.

**The fix.** From level 2 on a date is saved as `Renew` or `Begin`, and a late `Renew` does nothing. See [late dates](../late-dates.md).

**The test.** `slow_calls::what_a_slow_call_has_read_stays_out_of_the_keys_next_life`, `a_late_date_brings_nothing_back…` in the lattice, and the simulation's `lives`.

**The cost.** A new op, so the fix begins when the upgrade is finalised. The slow call's write expires with the old cart, though the call gets 200.

**A bug in the fix.** Reads of keys with no date were not noted, so a run that had read anything was taken to have read such a key. An independent test lost a blind write that way, in all seven kinds.
A mutation now notes each key that it reads, as a live query does (`slow_calls::a_slow_write_with_a_later_date…`). That first stopped at a live query's 10,000 keys, and a second test lost the same write beyond those.
