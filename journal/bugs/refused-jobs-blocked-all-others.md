# Refused jobs kept all others from starting

**Found by** an independent test of jobs. On full disks, 30,000 jobs were refused, and the expiries that would have made room never ran.

**Cause.** A refused step kept its place as the oldest, and so took the narrowed window again.

**Fix.** Its bucket is read from there again only once all that was due has had a turn (`Agenda::put_off`). That takes one field for each bucket, however many are refused. That alone did not cure it, as one pass over 30,000 took minutes on a crowded host. So expiries also take every other turn.

**Test.** `a_job_that_is_always_refused_lets_later_ones_go_first`, `expiries_take_turns_with_older_jobs`.

**Cost.** A job that is refused once waits for the backlog of that moment.
