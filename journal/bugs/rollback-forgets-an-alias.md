# A rollback forgot a mutation's other name

**How it showed.** In an independent test of jobs, an app rolled back to code with both names, and then dropped the old one. A waiting job threw at every try.

**Cause.** `roll_back` does not call `note_aliases`.

**Fix.** It does now, at no cost.

**Test.** `a_rollback_to_code_with_two_names_counts_as_a_rename`.

**A later reading** noted that a name leads nowhere once a deploy has given it to another function and been rolled back. That is right. Jobs of both functions may wait under it, and nothing tells them apart,
so they fail and are listed, where an alias would run the wrong function for some. `no_job_of_a_reused_name_runs_the_renamed_function_after_a_rollback` holds it to that.
