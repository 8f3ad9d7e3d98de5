# An old job could run another function that had taken a former name

**Found by** an independent reading of the code. It was shown by a unit test, and not on a cluster.

**How it showed.** A function is renamed from `a` to `b` and then to `c`, and a later deploy gives the name `b` to a new function. A job that was scheduled under `a` then runs that one.

**The cause.** The map leads each former name to all the function's other names, and a job runs the first that exists.

**The fix.** Each deploy cuts those lists down to the names that the function had last.

Two forms failed first. One took out every name that came back, and an independent test found that one bad deploy, which lacked the function, then stranded its old jobs for good.
The next took a name out only while the function kept another. A review found that a deploy which lacked the function then let a new `b` take its jobs.

**Tests.** `an_old_job_does_not_run_a_new_function_that_has_taken_its_middle_name`, and `an_old_job_finds_its_renamed_function_after_a_deploy_that_lacked_it`.

**What it cost.** If old code is deployed again, in place of a rollback, a job from before that code fails until its own name, or the function's last, is exported.
