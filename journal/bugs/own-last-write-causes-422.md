# A session's last write caused a 422

**How it showed.** A 10 ms mutation asked for one memo, or one large register, 5,000 times. Just after its session had written a key involved, it got a saved 422 for its CPU time. Half a second later it got 200.

**The cause.** Nothing was kept of a key under a record above the snapshot, so each use ran the memo or decoded the value again.

**The fix.** Both are kept as usual, under names that only that run of the request has. Such a memo has no holes, since the cache's numbers lack the session's records.

**Tests.** `a_memo_of_a_sessions_last_write…` and `a_sessions_last_write_is_decoded_once…`.

**What it cost.** Those results take room in the shared tables until they age out.

**Found by** an independent test.
