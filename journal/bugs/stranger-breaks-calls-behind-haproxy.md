# A stranger broke other people's calls through HAProxy

**How it showed.** Requests with the byte 0x01 in a header, and no key, ended up to half of everyone's calls.

**The cause.** HAProxy shared HTTP/2 connections to the gateways among users. A header that cannot be decoded is an error of the whole connection.

**The fix.** `deploy/haproxy.cfg` speaks HTTP/1.1 to the gateways, and the reference says why any balancer should.

**Tests.** `end_to_end/balancer.rs` runs the shipped file in a real HAProxy, which `scripts/install-tools` now installs.

**What it cost.** A connection to a gateway for each call under way. [HTTP/1.1 costs a gateway less CPU](../http-2.md); this was not measured again.

**An independent check** found that this let a stranger do the same in another way. Each HTTP/2 stream with a slow body now held a connection to a gateway, so a few clients used up
HAProxy's descriptors. Its health checks failed, and it broke 1,818 of 6,287 calls of others. A gateway now refuses such a request at its head, and closes the connection. HAProxy gives
that refusal to an HTTP/2 client as its own answer, which alone makes it let go: `timeout server-fin`, `option abortonclose` and `option http-buffer-request` did not. The same attack
then broke none of 7,514. The tests are `a_strangers_body_is_not_waited_for` (gateway) and `a_strangers_slow_bodies_hold_none_of_the_balancers_connections`.

A stranger who opens `maxconn` connections of their own still kept new clients out. The shipped file has since been given [a limit for each address](stranger-fills-balancer.md).
