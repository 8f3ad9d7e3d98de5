# A renewal answered from data that had expired under it

**Found by** an independent check of recorded histories.

**How it showed.** A guarded call of 1.3 s renewed a cart whose date passed meanwhile. It answered with the old items, which were gone.

**Cause.** It was run again only if that fitted its `Hence-Timeout`, which the client begins at 2 s.

**Fix.** The first two reruns are begun whatever time is left.

**Test.** `a_renewal_with_no_time_to_run_again_does_not_answer_from_what_has_expired`.

**Cost.** Such a call gets 504, and its retry the answer.

**The second fix.** After eight reruns, or after two if time was short, the stale run was still saved. Now the call gets a 504, and no run is saved.
Test: `a_renewal_whose_keys_expire_under_every_run_is_not_saved_from_a_stale_one`.

**Its cost.** A function that never ends before the next of its keys expires is refused for as long as that lasts. Left to try: holding its keys for the length of a rerun.
