# A job's remove with `onlySeen` removed nothing

**Found by** an independent test of jobs: a revocation succeeded, and the role stayed.

**Cause.** A job has no client's token, so it had seen nothing.

**Fix.** It throws, in callees too. To use the job's own view would remove adds that no client had seen, which the option is there to prevent.

**Test.** `a_remove_with_only_seen_throws_in_a_job`.

**Cost.** Such a job now fails.
