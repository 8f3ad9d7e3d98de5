# A deploy fails running guarded calls

**Found by** an independent test of [the fix for respelt guards](changed-guard-admits-two.md).

**How it showed.** In an app that computes a guard, running guarded calls got 503 if a deploy widened their `access` or renamed their function.

**The cause.** Rule 671 refuses the old code, and the gateway would not give such calls the new.

**The fix.** A call is sent again if the new `access` lets its caller in. One whose function has gone, or no longer lets it in, counts as having come after the deploy: it gets that call's 404, 401 or 403, and is not applied.
It is still told to retry if an earlier attempt may have been saved.

A route's request is matched again, and runs as the route that its path now leads to. If there is none it gets that 404 or 405. On real processes, three running requests, with each kind of key, got 200 from a guarded route whose parameter had been renamed, and each applied once.
It still gets 503 if just one of the two routes has an `access`, as the gateway has not kept the credential as it was sent. So does one with a key at level 1, where that key may be a hash of the old parameters.

A removed mutation's call cannot be finished. Letting the old code commit under a plain guard was rejected: a manifest does not name computed guards, so the new code may respell that very one under another function, and two claims would win.

**Tests.** `a_call_runs_again_if_the_new_access_lets_its_caller_in`, `a_call_that_the_new_code_does_not_take…`, `a_request_whose_route_has_gone…` and `a_request_that_no_route_now_takes…`.
