# A job was filed under an old alias

**Found by** an independent test of jobs. Jobs of a mutation with two names failed once the old name had gone.

**Cause.** The runtime knows a function by one name, whichever sorts last.

**Fix.** The map keeps the names that a mutation has had at once, and a gateway runs a job under whichever is left. No choice of one name could be right, as either may be the one that goes.

**Test.** `a_job_runs_under_whichever_name_its_mutation_has_kept`.

**Cost.** Such names stay in the map for as long as their app. An export does not have them.
