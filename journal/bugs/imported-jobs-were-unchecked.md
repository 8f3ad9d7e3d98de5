# Imported jobs were not checked

**Found by** an independent test of the operator's commands.

**How it showed.** A job with an unpadded date paid again after each receipt's life. One with very deep arguments aborted every executor that ran it.

**Cause.** An import took any map as `$jobs`, and a step removes only the field that its job should have.

**Fix.** Each field of `$jobs` and `$failed` must have the name and the id that a request would have given it, and JSON within the limit of depth. Jobs that were imported earlier are not looked at.

**Test.** `a_job_that_no_request_could_have_scheduled_is_a_bad_line`.

**Cost.** Each such field is parsed once more.
