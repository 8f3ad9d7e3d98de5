# A gateway took a key after its revocation had succeeded

**How it showed.** Independent tests found two ways. Among 64 serving nodes, gateways that had lost one link to a controller took the key for 0.22 s more. And a gateway that was cut off, and then removed, took it for the rest of its lease.

**Cause.** The command waited for the gateways in the map, or else for 1.25 leases. But other controllers renew a running lease whatever map its holder has, and a holder need not be in the map.

**Fix.** A renewal says which map its gateway has. Each controller tells the others which map all its holders have, and the command waits until a majority has passed its own, as a barrier does.
A holder that lacks the map for four heartbeats is renewed no more. This covers keys, issuers' keys, secrets, allowed origins, deletions and pauses of jobs.

**Not done.** Renewing no lease at all without the map would make a fleet's gateways lapse whenever a map is a heartbeat late.

**Tests.** `a_revocation_outlasts_the_lease_of_a_gateway_that_lacks_it`.

**Cost.** Renewals and gossip have a new field, and a gateway renews once more for each change of apps or settings. A revocation waits 1.25 leases after most controllers have started.
