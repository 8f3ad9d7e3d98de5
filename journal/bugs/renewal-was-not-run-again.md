# A renewal answered from data that had expired under it

**Found by** an independent check of recorded histories.

**How it showed.** A guarded call of 1.3 s renewed a cart whose date passed meanwhile. It answered with the old items, which were gone.

**Cause.** It was run again only if that fitted its `Hence-Timeout`, which the client begins at 2 s.

**Fix.** The first two reruns are begun whatever time is left.

**Test.** `a_renewal_with_no_time_to_run_again_does_not_answer_from_what_has_expired`.

**Cost.** Such a call gets 504, and its retry the answer.

After eight reruns, or after two if time was short, the stale run was still saved.

**What failed.** 88255a22 gave such a call a 504 and saved nothing, and was undone. An independent test renewed 900 keys that expire 15 ms apart. Some key expired under every run, so the call starved for 13 s and all were lost, where 828 had been kept.

**The second fix.** A run that has lost a key which it asked in time to renew is never saved. After four stale runs, or two slow ones, the keys that it renews are held for the next, and renewed even if their dates have come since.
Tests: `a_renewal_of_keys_that_keep_expiring…` and `a_later_rerun_holds_a_key…`.
So they are for the last run that fits its time: an independent test found that a renewal of 10.5 s never came to a third (`a_first_rerun_holds_its_keys…`).

**Its cost.** Held keys, and those that share their holds, expire later by a little over a run's length, and a request that must clear one waits for that.

**What failed again.** At first keys whose dates were only repeated were held too, and no stale run was saved. An independent test counted against 300 staggered windows in one call.
Each rerun had to wait for its own hold to clear the next window, so the call starved, and others waited 7 s. To renew such keys instead would carry counts into the next window.

**Still open.** So a run is still saved after eight reruns, or two if time is short, if a key expired whose date it repeated, or whose date had come before it began.

And a renewal that takes over half of a request's time has no time to run again. An independent test renewed 100 leases that end 5 s apart, in a call of 16 s. It got 504 twice, and 12 expired. 929ce747 saved the first run, whatever had expired under it.
