# An open route made HAProxy trust a made-up key

**Found by** an independent test of routes.

**How it showed.** After one request to an open route, a stranger was no longer held to 32 requests, and used up HAProxy's descriptors.

**The cause.** HAProxy took a token in a response for proof that a gateway had accepted the key. A route with no `access` checks none.

**The fix.** That now holds only for calls. A route's response has `Hence-Checked` if its credential was checked.

**Tests.** `a_route_that_checks_no_key_does_not_make_the_balancer_trust_one`.

**What it cost.** Operators must take the new `deploy/haproxy.cfg`.
