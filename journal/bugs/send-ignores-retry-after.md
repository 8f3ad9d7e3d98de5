# A send ignored Retry-After

**Found by** an independent test of `ctx.send`.

**How it showed.** Told to wait 9 s, it spent tries after 1, 3 and 7.

**The cause.** No header of a response was read.

**The fix.** The pause is at least what the header says, in seconds or as a date, up to a day.

**The cost.** Ten tries can take longer than 8.5 minutes.

**Test.** `the_next_try_waits_for_as_long_as_the_receiver_asks`.
