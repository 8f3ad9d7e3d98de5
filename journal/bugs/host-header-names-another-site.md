# A route's `Host` could name another site

**Found by** an independent test of routes.

**How it showed.** `Host: shop.test:@evil.test` reached the shop, whose link to reset a password then led to evil.test.

**The cause.** The gateway dropped all after the last colon, and did not check that it was a port.

**The fix.** Anything there but a port gets 400.

**Tests.** `each_app_has_hosts_of_its_own_which_a_balancer_passes_on`.

**What it cost.** Nothing.
