# A job was sent to an executor after a pause

**Found by** an independent test of retries and guards.

**How it showed.** Under overload, one job ran 1.7 s after `hence jobs --pause` had returned. That run was not traced, but a reading of the gateway found a way to it.

**The cause.** A gateway refused the jobs in its queues only as the map came. One that an executor had then, and turned away later, was queued and sent again.

**The fix.** A job leaves a queue, or is hedged, only if the newest map does not pause it.

**The cost.** None.

**Test.** `a_job_that_an_executor_turns_away_is_not_sent_again_after_a_pause`.
