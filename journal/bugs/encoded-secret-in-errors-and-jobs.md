# A secret in the app's own encoding showed in errors and in jobs' logs

**Found by** an independent test of errors and logs.

**How it showed.** A secret that the app had reversed showed in the 422 that the app's key gets, and in the log of a job that was given a copy.

**The cause.** [Only the log of the request that read it](secrets-in-errors.md) lost its words. The saved error was only searched, and a job knew nothing of the request that scheduled it.

**The fix.** The error that such a request ends with has no words, so its receipt and `hence jobs` have none. A callee's error keeps them for its caller.
A job takes the flag from the request that schedules it, and passes it to its own jobs and to the mutation that gets a send's response. An independent test then found a failed job's `AppError` and arguments in `hence jobs --failed`, so neither is shown for such a job. Jobs pass the flag on once the cluster is at level 2.

**Tests.** `no_error_and_no_job_of_a_request_that_has_read_a_secret_shows_its_words` and `a_failed_job_that_may_hold_a_secret_is_listed_without_its_arguments_and_data`.
`nothing_prints_a_secret_even_if_a_function_logs_or_throws_it` expected the rest of the error's words, and now expects none.

**What it cost.** Outside `hence dev`, a holder of the app's key gets only the type and the line of such an error, and such a job logs only its lines' places.
Complaints about limits now keep their words in the log, as they quote nothing of a call's.

**No fix is possible for a secret that the app stores or returns.** A later request that reads `x` from a family cannot tell whether `x` is a function of a secret.
It would need a mark on every value that such a request writes, passed on by every request that reads one. One webhook that checks a signature would then silence most of an app's logs for good.
Even that would miss a secret that a client is given and sends back, which is the same to Hence as any other argument. Whole secrets and their usual encodings are still struck out of those logs.
