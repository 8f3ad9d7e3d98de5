# A long job whose callees scheduled the same thing never ended

**Found by** an independent test of [the fix for requests' keys](restore-sends-under-a-new-key.md).

**How it showed.** A job of 16 s called 64 mutations, which each scheduled the same job. It ran again and again, and no try was counted.

**Cause.** Such a job runs a second time within its 30 s. That run began with no time of its own, so its timeout passed for a fault of the platform, and nothing was saved.

**Fix.** Both runs' time counts, and a first run of over 15 s ends the try at once. The next try is not gathered on one thread: it names its callees' jobs by their arguments, and so runs once, with affinity.

**Test.** `a_long_job_whose_callees_schedule_the_same_thing_ends`.

**Cost.** Such a job uses one of its ten tries. After a restore, its callees' requests keep their keys only if it is as slow again, and they have the same arguments.

**It brought a wrong key,** which an independent test found. Only the ids that had repeated shared a count, and one with a date in it is new in the second run. That then counted as a step that cannot be gathered.
Now a gathered step shares every count (`a_dated_job_that_several_callees_schedule…`).

**Two such jobs pushed each other out,** in another independent test. An executor keeps the job that has got furthest, and a second run counted as not yet begun. Now its first counts too (`two_jobs_whose_callees_schedule…`).
