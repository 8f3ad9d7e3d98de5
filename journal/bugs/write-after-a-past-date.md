# A write after a past date was lost

An independent test of dates found this, with no race. A mutation emptied a set with `clear(id, { at: ctx.now() })`, added a member and got 200. Nobody ever saw that member. With a later date as well, the old members came back.

**The cause.** A record's date covers all its writes, and dates are moved ahead of them.

**The fix.** Such a request throws (`executor/src/dating.rs`). Taking the past date for a clear was passed over: `clear(id, { at: expires }); put(id, token)` would keep an expired token for ever. The check runs when the function has returned, as callees' writes have no order before then.

**The test.** `slow_calls::a_write_after_a_past_date_throws_and_one_before_it_expires`. The simulation's programs now put a clear between the two.

**The cost.** A program that gives a date first gets 422 if that date has passed. It must give the date last.
