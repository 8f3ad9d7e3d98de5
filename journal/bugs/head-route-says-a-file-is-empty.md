# A HEAD route said that a file was empty

**Found by** an independent test of routes.

**How it showed.** A route gave `Content-Length: 5000`, and its client got 0.

**The cause.** The gateway dropped the header, and measured the HEAD route's own empty body.

**The fix.** An answer to HEAD with no body has the length that its route gave, or none.

**Tests.** `a_route_gets_the_whole_request_and_gives_any_response`.

**What it cost.** Nothing.
