# A route took an empty key, and dropped writes

**Found by** an independent test of routes.

**How it showed.** Three votes with an empty `Idempotency-Key` got 204, and one was counted.

**The cause.** A stranger's key was replaced by a hash before the check for an empty one.

**The fix.** The gateway checks the key as it was sent.

**Tests.** `a_request_to_another_host_is_no_retry_and_an_empty_key_is_refused`.

**What it cost.** Nothing.
