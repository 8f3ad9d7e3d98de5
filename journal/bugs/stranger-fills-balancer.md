# A stranger could use up HAProxy's connections, to clients and to gateways

**How it showed.** With `maxconn` silent connections open, no new client got in. The same search found a cheaper way: a few HTTP/2 connections
with a window of zero, and 100 keyless requests on each. HAProxy ran out of descriptors, failed its own checks of the gateways, and ended every call.

**Cause.** `deploy/haproxy.cfg` counted nothing by address. And a stream keeps its connection to a gateway until the client has taken the response,
even one that HAProxy made itself.

**Fix.** The last quarter of the connections, and half of those to gateways, are kept from strangers. A flat limit for each address would hurt users behind
one, so an address earns a connection with each call that a gateway answers, and a request is not limited if a gateway has taken its key in the last ten minutes.

**Tests.** `balancer::a_stranger_cannot_take_all_connections_but_the_users_of_one_address_can` and
`balancer::a_stranger_that_takes_no_responses_cannot_hold_all_connections_to_gateways`, with a real HAProxy.

**Cost.** A hash and two lookups for each request; not measured. A HAProxy that has just started resets connections past half of `maxconn` requests, until the first is answered.

**What no configuration can do.** HAProxy must take or refuse a connection before its first byte, and cannot close an older one to make room. At that moment a user's
and a stranger's from one address look the same. So while a stranger fills HAProxy, users at its own address keep the connections that they have, but may be refused new ones.
`known_issue_a_stranger_keeps_out_the_users_of_its_own_address` shows it.

**An independent check** opened all of one address's connections before the first call. 6,000 of them were served with a `maxconn` of 9,000, and each applied once. But with 400, 18 of 395 were reset
unapplied: until it speaks, such a client is the silent stranger. The file now says how much to allow.

A second check found no way to narrow that for free. A grace period lets a stranger who reconnects take the reserve, and a smaller reserve is filled by fewer addresses.
A reserve on top of `maxconn` needs a third more descriptors, and is the same as raising `HENCE_MAXCONN`. These were reasoned through, and not built.
