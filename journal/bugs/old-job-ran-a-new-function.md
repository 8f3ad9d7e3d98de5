# An old job could run another function that had taken a former name

**Found by** an independent reading of the code. It was shown by a unit test, and not on a cluster.

**How it showed.** A function is renamed from `a` to `b` and then to `c`, and a later deploy gives the name `b` to a new function. A job that was scheduled under `a` then runs that one.

**The cause.** The map leads each former name to all the function's other names, and a job runs the first that exists.

**The fix.** A name that comes back is taken out of those lists, unless the deploy gives it to the same function as one of them.

**Tests.** `an_old_job_does_not_run_a_new_function_that_has_taken_its_middle_name`.

**What it cost.** If old code is deployed again, in place of a rollback, a job from before that code fails until its own name is exported.
