# An old job could run another function that had taken a former name

**Found by** an independent reading of the code. It was shown by a unit test, and not on a cluster.

**How it showed.** A function is renamed from `a` to `b` and then to `c`, and a later deploy gives the name `b` to a new function. A job that was scheduled under `a` then runs that one.

**The cause.** The map leads each former name to all the function's other names, and a job runs the first that exists.

**The fix.** A name that comes back is taken out of those lists if the function keeps its present name, unless the deploy gives it both.

The first form took out every name that came back. An independent test found that one bad deploy, which lacked the function, then stranded its old jobs for good.

**Tests.** `an_old_job_does_not_run_a_new_function_that_has_taken_its_middle_name`, and `an_old_job_finds_its_renamed_function_after_a_deploy_that_lacked_it`.

**What it cost.** If a function is removed, its old jobs run whatever is next exported under any of its names. Nothing tells that from the function's return.
