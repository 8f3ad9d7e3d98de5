# An expiry cleared its key twice

**Found by** an independent check of recorded histories. In the guide's rate limit, a call that was saved after its window's expiry had run made it run again, which wiped the next window's adds.

**Cause.** The step removed the expiry's field and remembered nothing, so the late call made the same field anew.

**Fix.** [A key's dates](expiry-wiped-a-renewed-key.md) decide, and of concurrent ones the latest counts. A repeat that is left alone waits 5 s, for a later date that may be on its way.
A *first* request for a date that is saved after that date is like a plain clear: it may wipe a concurrent write.

**Tests.** `a_rate_limit_counts_every_call_in_its_own_window`, and `a_repeat_that_is_saved_after_its_date_leaves_time_for_a_later_one`.

**Cost.** Such a late call's add, if nothing follows it, stays 5 s longer.
