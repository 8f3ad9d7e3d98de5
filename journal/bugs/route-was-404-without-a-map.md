# A route got 404 from a gateway that had no map

**Found by** an independent test that sent webhooks while gateways restarted: 37 times in two runs with faults. A gateway that was cut off after a host had been added gave 404 to 300 requests of 300.

**Cause.** A request for a host that no app had was answered by its HTTP worker, with no look at the lease. Before the first map, no app has any host. A 404 is final, and says that nothing was applied, which is wrong for the retry of a write.

**Fix.** Such a request now goes to the gateway, as one for an unknown route of a known host already did. It gets 404 only under a confirmed lease, and 503 otherwise. `/health` and all under `/v1/apps/` belong to no app, and are answered as before.

**Test.** `only_a_gateway_with_a_map_and_a_lease_says_that_a_host_has_no_such_path`.

**Cost.** `OPTIONS` for a path that does not exist gets 404, where it got 204.
