# A renewal that got 200 lost the value, or brought it back

The guide warned of this, and an independent test repeated it. A call gave a cart another hour without reading it, and was saved after the old date. Readers found the cart empty and then back. If one wrote meanwhile, the items were gone for good.

**The cause.** The executor knew only the dates of keys that the function had read, so nothing fenced the run.

**The fix.** It looks up the date of each key that a run dates (`executor/src/lives.rs`), and a renewal is saved before that date or runs again. See [late dates](../late-dates.md).

**The test.** `slow_calls::a_renewal_keeps_the_value_if_and_only_if_its_time_is_before_the_date`, and the simulation's `lives`.

**The cost.** A cache lookup for each dated key, and a trip to a store if it is not cached.
