# A page could get a 422 only just after its session had written

**How it showed.** A review of the code found it. A session deletes 400 fields of 100 KB, and at once reads a page of 20. That is "too large", though a moment later it is answered.

**Cause.** Writes above the snapshot are laid over a page that is longer by as many elements as they touch, and the stores' limit was held against that one.

**Fix.** If such a read is too large, the request begins again at a snapshot that holds its references. A callee is refused, which comes to the same.

**Test.** `a_page_is_not_too_large_for_its_sessions_recent_writes` (executor).

**Cost.** A page that really is too large may be read twice. A request whose snapshot has expired now also gives up its references for the new one.
A request's own writes still lengthen its pages, but that depends on the function alone.

**An independent check** found that last part a wrong 422, and one that could depend on the cache. After 400 puts of one small field, a page of 20 fields of 100 KB was
too large. A page is now lengthened only by the distinct elements after its start that are removed. If that is still too large it is fetched in steps of its own length,
which costs a trip for each. The test is `a_page_is_not_too_large_for_its_requests_own_writes`. On a local cluster one request then emptied a map of 90 MB from the front.

**A second check** compared pages of maps, sets and feeds with a plain model, under own writes and callees, cold and warm, and found no wrong one.
`pages_under_own_writes_are_those_of_a_plain_sorted_map` keeps a part of that.
It did find that two pages of one key, begun side by side with a write between them, got a 504 if they had to pass over 64 MiB of deleted fields: the later took the
earlier's progress at each step. Each now keeps its own. The test is `pages_side_by_side_each_get_past_more_deleted_fields_than_a_job_keeps`.

**A third form.** Each step folds all the writes again. Past 9,500 deleted fields of 4 KB a page of 20 took a second, but a page of one got a 422 for CPU time.
Steps now double, up to the number of writes, and fall to a quarter after one that is too large. Only a step of the page's own length can fail the call.
The test is `a_short_page_past_many_deleted_fields_takes_few_trips`. The cost is a read of 32 MiB in vain for every two or three that succeed, once steps have grown that long.

**An independent check** asked a cluster for pages of 1 to 20, alone and side by side, past up to 110 MB of deleted fields of 10 bytes, 5 KB and 1 MB. All were right, and the slowest request took 9.5 s.

**A fourth form,** from an independent test: the newest entries of a feed, or a `versions` key, that the session had just made small. The fix covered only pages, and
now covers every read. The test is `a_value_is_not_too_large_for_what_its_session_has_replaced`.

An independent test attacked that last fix on real processes.
