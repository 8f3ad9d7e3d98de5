# A call ran with new code and old secrets

**Found by** an independent test of [the fix for respelt guards](changed-guard-admits-two.md).

**How it showed.** A secret was set, and code that used it deployed, while a guarded call ran. The call got a 422 for the missing secret, and so did every retry.

**The cause.** The gateway sent it again with the new code, but the secrets that it had begun with.

**The fix.** `take_code_of` takes the secrets and origins from the same map as the code. It costs one hash for each rerun.

**Tests.** `new_code_runs_with_the_secrets_that_were_set_for_it`.
