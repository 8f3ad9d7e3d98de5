# A second host got the first one's response

**Found by** an independent test of routes.

**How it showed.** One event was posted to two hosts of one app, with one key. The second answered with the first's response and cookie, and its own write was dropped.

**The cause.** The host reached the route only among the headers, which fingerprints leave out.

**The fix.** The hash of a request includes its host, without the port.

**Tests.** `a_request_to_another_host_is_no_retry_and_an_empty_key_is_refused`.

**What it cost.** A retry that goes to another of the app's hosts gets 409, in place of the first response.
