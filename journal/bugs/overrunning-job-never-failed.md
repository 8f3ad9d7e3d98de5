# A job that overran never failed

**Found by** an independent test of jobs. Jobs that read a new id and then broke the CPU limit ran again for ever.

**Cause.** A run that has missed the cache is not failed for its CPU time. Its request is refused in the end, which saves no step.

**Fix.** For a job, that refusal is a throw. Sound jobs then still waited for minutes behind the first tries. So a window at its narrowest keeps room for other functions, and the dispatcher looks for those at a slow pace.

**Test.** `a_job_that_reads_a_new_key_and_overruns_has_had_a_try`, `a_backlog_of_slow_jobs_lets_other_functions_jobs_pass`.

**Cost.** Caches that keep nothing for several runs in a row can cost a sound job one of its ten tries.
