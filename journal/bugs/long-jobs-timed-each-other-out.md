# Long jobs timed each other out

**Found by** an independent test of jobs. A hundred jobs of 4 s shared one executor by turns, and each was stopped after 28 s.

**Cause.** Only a request's first call was limited, and a job's wait behind others counted as its own time.

**Fix.** Once jobs that compute have run for a tenth of a request's time, all but the furthest go back to their gateways. A limit in the slow lane would have missed jobs with many quick callees. Jobs then still lost tries for time spent in a gateway's queue, so one that has waited there for a sixth of its time goes back to its dispatcher.

**Test.** `long_jobs_do_not_time_each_other_out`.

**Cost.** What the others had computed is thrown away.
