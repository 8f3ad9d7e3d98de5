# A call got a 422 only if no other request had computed its memo

**Found by** an independent reading of the read path. The tests below confirmed both of its leads.

**How it showed.** A call used 0.7 of its CPU time or memory, and then asked for a memo that needs 0.7 too. With the result kept it got a 200. Otherwise it got a saved 422.

**Cause.** Only a memo that had left a result counted as a miss (rule 162). One that the caller's limit cut short left none.

**Fix.** A memo's run has limits of its own, counted from its start. So it ends, or breaks them, whoever asks. If it leaves its caller over the limit, that begins again and finds the result.
Nested memos get twice the call's limits at most. One that is cut short by that bound counts as a miss, so its request is refused and nothing is saved.

To count every run that is cut short as a miss was rejected: an endless loop in a memo would never get its 422, and a sound call would never get further.

**A second form.** The table keeps only the newest snapshot's result. A slow call at an older one ran a memo of a changing key at each use, and every rerun did the same, until `503 too_many_misses`.
Such a result is now kept under a name of that request's own, as those over a session's writes are.

**Tests.** `a_call_that_fits_when_its_memo_is_kept…`, `a_call_whose_nested_memos…` and `a_memo_runs_once_for_a_call…` failed before. `a_memo_that_breaks_a_limit_by_itself…` keeps the 422.

**Cost.** A call may hold twice its memory, and take twice its time, while a memo runs.
