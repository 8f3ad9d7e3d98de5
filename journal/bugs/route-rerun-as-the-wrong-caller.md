# A deploy ran a route's request again as the wrong caller

**Found by** an independent test of [matching a running request again](deploy-fails-running-guarded-calls.md). 424dc34a has it too.

**How it showed.** A deploy gave a guarded route `access: "anyone"`. A running request then ran on the new code with no user, although its credential was good, and a bad credential got 200.
When a deploy took `access` away, the new code got no `Authorization` header to check.

**The cause.** A route with no `access` gets the credential unchecked, and any other gets only its user. The gateway gave the new code what it had prepared for the old.
It also kept the request with its route even if the new code had one that fits its path better.

**The fix.** Such a request gets 503, with nothing applied, and its retry is judged afresh. A request is matched again if any new route overlaps its own.

**Tests.** `a_request_that_no_route_now_takes…` and `a_request_runs_again_as_a_new_route_only_if…`.

**Cost.** That 503.
