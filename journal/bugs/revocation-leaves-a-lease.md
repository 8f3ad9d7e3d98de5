# A revoked key was taken after its revocation had succeeded

**How it showed.** A review cut a gateway off from the controllers, with a lease of 4 s, and revoked a key. The command succeeded at once, and that gateway then applied a write with the key.
With the usual lease it takes a connection that is reset, as the gateway is then down at once.

**Cause.** An edit waits only for the gateways that are up. One that seems to be down takes calls by its old map until its lease runs out.

**Fix** (rule 266). While any gateway is not known to have a revocation, it is done only after a lease and a quarter. By then that gateway has been sent the map by another controller, or has no lease,
and gets none without the map (rule 86). Other edits are as before.

**Tests.** `rule_266_a_revocation_outwaits_the_lease_of_a_gateway_that_is_cut_off`, and another for a lease that is longer than an edit is held.

An independent check found that with a lease of over about 25 s the command gave up first, though the key was revoked. It now tries for two leases longer than for other edits:
`a_revocation_is_not_given_up_before_a_long_lease_has_been_outwaited`.

**Cost.** A revocation takes that long while a gateway is down. No format changed.
