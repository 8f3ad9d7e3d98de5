# After rollbacks, a job can run an earlier holder of its former name

Found by an independent test of renamed jobs. It is open, and 424dc34a has it too.

**How it shows.** One function is deployed as `a`, and then as `c`. Another is deployed as `a` and `b`, and then as `b`, and is scheduled. After three rollbacks its job runs the first function, where it should fail.

**Cause.** `b` still leads to `a`. A function is known only by its names, and a name that comes back after a deploy without it is taken for the same function.

**Why it is not fixed.** That rule is what lets a job find its renamed function after a faulty deploy has been rolled back. Telling the two apart needs each alias to record the deploy that made it, which changes the map. That was not built.

**Test.** `known_issue_a_job_runs_the_function_that_had_its_former_name_before_it`.
