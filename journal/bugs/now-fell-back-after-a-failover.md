# `ctx.now()` fell back by a second after a failover

**Found by** an independent check of recorded histories. With right clocks, `ctx.now()` twice went back along a guard, and three calls found a key cleared up to 840 ms before its date. There was no case to repeat.

**Cause,** by reading. A request is dated no earlier than what it has seen, but that was dropped once cluster time led by a second, as it about does after a failover. So one run could clear a key, and the next be dated before its date.

**Fix.** The date stays a second ahead while the lead is under 30 s.

**Test.** `a_request_that_has_seen_more_is_dated_no_earlier_after_a_failover`.

**Cost.** `ctx.now()` is a second fast during such a lead. A renewal goes by it, so it may clear a key that much before the wall clocks show its date.
