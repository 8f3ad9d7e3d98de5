# Thrown text passed for a place in the log

**Found by** an independent test of errors and logs.

**How it showed.** A request that had read a secret threw a string that ended like `(at TEXT:5432)`. The log showed that text, with the secret in it.

**The cause.** The executor parsed the place back out of the error's text, and took anything that ended in a number.

**The fix.** The runtime drops the words while it still has the place apart from them. A place that comes from a callee, or from an error's `thrownAt`, must name one of the app's files.

**Tests.** `no_error_and_no_job_of_a_request_that_has_read_a_secret_shows_its_words`.

**What it cost.** Nothing.
