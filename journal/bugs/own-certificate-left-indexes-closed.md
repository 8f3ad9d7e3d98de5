# Indexes were not built behind an operator's own certificate

**Found by** an independent test of imports.

**How it showed.** An import closed an index and could not build it, as the command did not trust the gateways. Nor could the controllers, unless each had been given two variables.

**The cause.** Builds call through gateways, whose certificate has a name and a signer that only the operator knows.

**The fix.** Commands ask a gateway for the name that all members' certificates have, and a gateway with its own certificate then shows the members' one. Those from `--https` always had that name. To publish the certificate's hash in the map would have waited for level 2, and raced with each renewal.

**The test.** `commands_call_and_build_indexes_through_a_gateway_that_has_its_own_certificate`.

**The cost.** Anyone who asks a gateway for that name sees the members' certificate, which lists etcd's hosts. The client uses a resolver from the part of `ureq` that has no stable version.
