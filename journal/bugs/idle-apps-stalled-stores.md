# Idle apps with jobs stalled stores

**Found by** an independent test of jobs. With 400 of them, a drain held up all cold reads for seconds.

**Cause.** At each change of ranges, the store's own thread named, hashed and placed 17,408 buckets for every app, and kept an entry for each.

**Fix.** That is done once for all apps (`Layout`). An agenda has entries only for buckets with jobs.

**Test.** `an_idle_app_keeps_nothing_for_a_bucket_and_reads_only_new_ones`.

**Cost.** None is known.
