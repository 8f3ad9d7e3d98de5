# A `cron` did not count from its deploy

**Found by** an independent test of jobs. One that was removed and set again ran at once, and one that was deployed during a pause skipped its first match.

**Cause.** A pattern counted from its first step, and was new only if its hash differed from the last step's.

**Fix.** The map has the date at which each was set (`App::crons`), and a timer whose last step is older counts from there.

**Test.** `a_cron_that_is_set_again_while_jobs_are_paused_counts_from_that_deploy`.

**Cost.** An optional field in the map. An imported timer does not make up for a match from before the new app's deploy, if that app has changed a `cron`. A deploy while the controllers have no date behaves as before.
