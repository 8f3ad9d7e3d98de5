# A renewal answered from data that had expired under it

**Found by** an independent check of recorded histories.

**How it showed.** A guarded call of 1.3 s renewed a cart whose date passed meanwhile. It answered with the old items, which were gone.

**Cause.** It was run again only if that fitted its `Hence-Timeout`, which the client begins at 2 s.

**Fix.** The first two reruns are begun whatever time is left.

**Test.** `a_renewal_with_no_time_to_run_again_does_not_answer_from_what_has_expired`.

**Cost.** Such a call gets 504, and its retry the answer.

After eight reruns, or after two if time was short, the stale run was still saved.

**What failed.** 88255a22 gave such a call a 504 and saved nothing, and was undone. An independent test renewed 900 keys that expire 15 ms apart. Some key expired under every run, so the call starved for 13 s and all were lost, where 828 had been kept.

**The second fix.** No stale run is saved. Before the next, the keys that would expire under it are held, for one and a half times the last run's length, and twice as long each time.
A date that an earlier run asked in time to replace is renewed even if it has come since. One that it only repeated is not, or a rate limit would carry a count into its next window.
Tests: `a_renewal_of_keys_that_keep_expiring…` and `a_rerun_keeps_a_key_whose_date_has_come…`.

**Its cost.** Held keys, and those that share their holds, expire later by the hold, and a request that must clear one waits for it.
