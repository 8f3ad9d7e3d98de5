# A salvage of a few dozen ids filled a store's memory, at every start

**How it showed.** An independent test damaged another large value of each of 40 ids on each of three stores, and ran `hence storage recover --without-missing-files`.
The chosen store took 4 GB in 10 s, with 1 MB of data, and did so again after each restart, as the salvage's record is in the ledger.

**The cause.** Damage that is found an id at a time is set aside an id at a time. Choosing one id's rows copied all that was set aside at that time, and the empty
copies were dropped only at the end of the commit. So their number doubled with each id.

**The fix.** Only what overlaps the id is copied.

**The test** is `a_salvage_of_many_ids_copies_only_what_is_set_aside_for_each`.

**The cost.** None.

An independent test attacked the fix on real processes.
