# An overload gave 5xx in place of 429

**Found by** independent tests of overloads with the shipped client, which allows a first attempt 2 s.

**Cause.** A call whose `Hence-Timeout` ended in its gateway's queue got 504, though only the overload had kept it from running. And a 429 that names no resource, such as `too_many_calls`, was counted in `failed_total`.

**Fix.** Such a call gets 429, and earns seniority, if its lane has met a shortage since it came and no attempt or copy of it may have run. Every 429 counts in `shed_total`.
A call that uses up the whole 30 s still gets 504, as documented.

**Test.** `a_call_whose_time_ends_while_an_overload…`. In one run each of an overload of 20 functions, the 5xx fell from 1,762 to 363.

**What stays.** A call that has been sent on gets 504 if its time ends there. The 363 are likely those, but were not traced.

**Cost.** None.

**Why those are not just called 429.** The shipped client allows its next attempt twice as long after a 504, and not after a 429. A call that needs longer than its first attempt's time relies on that.

**Queries.** The fix above reached only mutations, as it read the limit from a map that only they carried. A query whose time ends in the queue now gets 429 too.
A call that an executor has been sent still gets 504: the gateway has had no answer yet to tell it of the queue, and the call may have run.

**Calls that have begun.** These now get 429 too, if queues took over half of their time. The gateway adds the call's wait in its own queue to the wait of the latest answer that queued too long since it was sent. A call that had most of its time to run
still gets 504, so the client still learns to allow it more. The tests are `calls_that_are_sent_into_an_overload_get_429…`, which was the expected failure, and `a_call_that_had_most_of_its_time_to_run…`.
If no answer at all comes in a call's time, nothing tells an overload from a stall, and it gets 504. The 363 above were not measured again.
