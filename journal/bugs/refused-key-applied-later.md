# A call was said to have applied nothing, and was applied later

**How it showed.** A call lay at a frozen executor, and its hedge got `key_from_future`. The client took a new key. When the executor thawed the old key was no longer too early, and
was applied too. A 507 was overturned in the same way once there was room.

**The cause.** A refusal is not saved, so it speaks for one try only. The gateway passed it on as if it spoke for all.

**The fix.** Rule 87. A gateway that has hedged or resent a request answers 503 in place of 400, 409, 410 or 507. An executor does the same if it has sent its attempt twice, as to
a new leader. `deploy/haproxy.cfg` does so after a retry of its own, for 401, 403 and 404 too. Other proxies may not, so the client never changes a key. The refusal now
gives the cluster's date, by which the client dates later keys.

**Tests.** `no_status_says_that_nothing_was_applied_while_another_attempt_is_out` (gateway), `a_refusal_is_final_only_if_the_attempt_was_sent_once` (executor),
`a_retry_keeps_its_dated_key_and_cannot_say_that_nothing_was_applied` (HAProxy), and "a wrong clock never changes a call's key" (client).

**What it cost.** During a fault these refusals take one more attempt. On a device whose clock is far out, a client's first mutation fails as "unknown", where it used to succeed with an undated key.

**An independent check** found that the client and `hence call` had lost their way out when the cluster refuses the date that its own clocks show, as it does after they have
been set back: every mutation would have failed until that date had passed. They now go on with keys that have no date. The tests are "later keys have no date if the cluster
refuses its own" (client) and `a_refused_key_gives_way_to_one_with_the_clusters_date_unless_it_had_that`.

**Found by** the independent reviews of b050f8b.
