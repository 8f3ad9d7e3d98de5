# A deploy fails running guarded calls

**Found by** an independent test of [the fix for respelt guards](changed-guard-admits-two.md).

**How it showed.** In an app that computes a guard, running guarded calls got 503 if a deploy widened their `access` or renamed their function.

**The cause.** Rule 671 refuses the old code, and the gateway would not give such calls the new.

**The fix.** A call is sent again if the new `access` lets its caller in. One whose function has gone, or no longer lets it in, counts as having come after the deploy: it gets that call's 404, 401 or 403, and is not applied.
It is still told to retry if an earlier attempt may have been saved, or if it is for a route, as its path may now lead to another.

It cannot be finished. Letting the old code commit under a plain guard was rejected: a manifest does not name computed guards, so the new code may respell that very one under another function, and two claims would win.

**Tests.** `a_call_runs_again_if_the_new_access_lets_its_caller_in`, and `a_call_that_the_new_code_does_not_take…`.
