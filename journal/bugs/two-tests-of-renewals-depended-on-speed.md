# Two tests of renewals depended on the machine's speed

**Found by** a whole run of the tests, at a load of 500.

**How it showed.** `a_renewal_with_no_time_to_run_again…` got 2 where it expected 1. `a_renewal_of_keys_that_keep_expiring…` got 504 after 30 s, and its keys expired.

**Cause.** The first test timed a call, and gave a key a quarter of that time to live. The call that it timed also started an executor, so the next may have been quick enough to renew the key in time. Then 2 is right.
We did not see that happen in the failed run. But in 914 renewals on real processes, with random lives, timeouts and stalls of the ledgers, 185 answered 2, and every answer agreed with what was stored.

The second test's call took over half of a request's time on those cores, and so had no time to run again. That is a [known issue](../../docs/known-issues.md).

**Fix.** Both keep their assertions, and run by themselves. The first also starts the executor beforehand, and checks what was stored.

**What failed.** At first that check replaced the expected 1. A second reader showed that it would then miss expired data coming back. They also noted that to run alone removes the crowding in which the second test met the known issue.

**The same elsewhere.** In the next whole run, `long_jobs_do_not_time_each_other_out` failed as it had [before](../runs/final-checks.md): jobs of 0.3 s took up to 4.8, and one used up its time. It now runs by itself too, unchanged.
At most 20 end-to-end tests now run at once, where 32 did.
