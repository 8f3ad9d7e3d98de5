# A deploy ran a new cron at once

**Found by** an independent test of [the fix for respelt guards](changed-guard-admits-two.md).

**How it showed.** A guarded `every` timer was running when a deploy made it a yearly cron. The new code ran at once.

**The cause.** The gateway sent the step again with the new code, and did not look at its timer.

**The fix.** `take_code_of` gives up on a step whose timer has changed, which leaves it to the dispatcher.

**Tests.** `a_timer_runs_again_only_if_its_schedule_is_the_same`.

**Cost.** None is known.
