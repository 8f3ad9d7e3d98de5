# A stranger broke other people's calls through HAProxy

**How it showed.** Requests with the byte 0x01 in a header, and no key, ended up to half of everyone's calls.

**The cause.** HAProxy shared HTTP/2 connections to the gateways among users. A header that cannot be decoded is an error of the whole connection.

**The fix.** `deploy/haproxy.cfg` speaks HTTP/1.1 to the gateways, and the reference says why any balancer should.

**Tests.** `end_to_end/balancer.rs` runs the shipped file in a real HAProxy, which `scripts/install-tools` now installs.

**What it cost.** A connection to a gateway for each call under way. [HTTP/1.1 costs a gateway less CPU](http-2.md); this was not measured again.
