# `hence top` counted sends and guarded jobs twice

**Found by** an independent test that built a marketplace.

**How it showed.** 20 mails showed as 40 calls of `ctx.send`, and 40 of the guarded mutation that took their answers.

**The cause.** Every step of a job was counted, though a send's first only claims it, and a guarded job's first may only find its guard.

**The fix.** Only a step that runs the function, or saves a send's outcome, counts. A step's receipt now says if it only found a guard, in a JSON field that the release before passes over. Retries, discards and the setting of a timer no longer count either.

**The test.** `top_counts_a_send_and_its_guarded_job_once`.

**The cost.** The CPU time of the other steps is in no function's row.
