# An import with jobs failed when it was run again

**Found by** an independent test of imports. The rerun advised leaving the jobs out, which would have undone later writes, and could leave an import unfinished.

**Cause.** The jobs' lines were refused before the input's hash was known.

**Fix.** The command then hashes its files, and ends as any repeat does. A pipe cannot be read again, so its refusal only says that it may be a repeat.

**Test.** `an_import_with_jobs_that_is_run_again_has_nothing_left_to_do`.

**From a pipe** the rerun was still refused, as only files could be read once more to hash them. The thread that cuts the input now hashes it too, and reads on to its end if jobs are refused. Each batch is hashed twice. See `an_import_with_jobs_that_is_piped_again…`.

**Cost.** Such a rerun reads its files once more.
