# A renewal answered from data that had expired under it

**Found by** an independent check of recorded histories.

**How it showed.** A guarded call of 1.3 s renewed a cart whose date passed meanwhile. It answered with the old items, which were gone.

**Cause.** It was run again only if that fitted its `Hence-Timeout`, which the client begins at 2 s.

**Fix.** The first two reruns are begun whatever time is left.

**Test.** `a_renewal_with_no_time_to_run_again_does_not_answer_from_what_has_expired`.

**Cost.** Such a call gets 504, and its retry the answer.

**Still open** after eight reruns, or after two if time is short. The run is then saved, as a function that outlasts its keys' lives would otherwise never end. Left to try: holding its keys for the length of a rerun.

**What failed.** 88255a22 gave such a call a 504 and saved nothing, and was undone. An independent test renewed 900 keys that expire 15 ms apart. Some key expired under every run, so the call starved for 13 s and all were lost, where 828 had been kept.
A fix must save the new dates even when it drops the run.
