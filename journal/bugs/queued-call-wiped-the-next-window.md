# A call that had queued wiped a rate limit's next window

**Found by** an independent test of expiries.

**How it showed.** A burst queued at the gateway across the end of a quota's hour. Its last calls ran with a `ctx.now()` 5 s old, and replaced the new hour's date with the past one.

**Cause.** A gateway dated a request on arrival. And a date was spared only if it had been given at most 2 s after the late request's own, as any other seemed to be from fast clocks.

**Fix.** The date is carried forward to each sending. For waits after that, a date is also spared if cluster time has passed its giving, and the clocks are not known to have jumped.

**Tests.** `nor_does_that_of_a_request_which_was_held_up_for_long_before_it_ran` and `a_call_is_dated_anew_each_time_that_it_is_sent`.

**Cost.** After clocks are put back by under 30 s, a key can keep its later date for that long.
