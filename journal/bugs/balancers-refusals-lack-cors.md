# A browser could not read HAProxy's own refusals

**How it showed.** An independent review noticed that the 429 and 503 which HAProxy makes by itself had no CORS headers. A page of another origin saw a network error, and no `Retry-After`. The client retried all the same, but sooner and elsewhere.

**The fix.** `deploy/haproxy.cfg` adds the two headers to every status from 400 up. It leaves a gateway's own list of exposed headers as it is.
A preflight that HAProxy refuses still shows as a network error, as browsers accept only a success there.

**The test** is `a_browser_can_read_the_balancers_own_refusal`.

**The cost** is two more rules for each response. It was not measured.
