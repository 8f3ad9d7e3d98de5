# A webhook's exact retry got 409 from another address

**Found by** an independent test of the clients.

**How it showed.** A sender with no credential repeated its request, with the key `evt_1`, from another of its addresses. Through the shipped HAProxy it got a final 409, and never the first response.

**The cause.** A stranger's key that can be guessed gives the first response only to a request with the same headers. The proxy's `X-Forwarded-For` counted as one.

**The fix.** The runtime notes whether a route reads one of the seven headers that proxies add. If it has not, its outcome cannot depend on them, and the receipt's fingerprint has only their names.
Otherwise it has their values, as before. A retry asks for both fingerprints.

To ignore those headers always was rejected: a route that admits only some addresses would give its response to a stranger. So was a fingerprint of just the headers that the route reads. A retry's run may read others, and an exact copy would then get 409.

**Test.** `a_retry_may_come_from_another_address_unless_the_route_has_read_that`.

**Cost.** Those headers are accessors in a mutation's request, and its key carries 16 more bytes. A 409 may take two more questions to a ledger. It needs level 2.
