# HTTP/2 lost headers and cookies that HTTP/1.1 carried

**Found by** an independent test of routes.

**How it showed.** A cookie that ended with a space was dropped by the client. And a request with over 100 cookies got 431.

**The cause.** HTTP/2 forbids outer spaces in a value, and the gateway sent them. Browsers send each cookie as a header of its own there, and each counted against the limit.

**The fix.** The gateway trims a route's headers, and counts all cookies as one line.

**Tests.** "HTTP/2 takes as many cookies as HTTP/1.1", in `console/test/routes.test.mjs`.

**What it cost.** Nothing.
