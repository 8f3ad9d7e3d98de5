# A gateway that ran through a restore kept the lost map

**How it showed.** etcd was restored and the controllers were restarted, but a gateway was left running. A key was then revoked. The command succeeded,
and the gateway still had the key. A deploy would have missed it in the same way.

**Cause.** Maps were known by their versions, which a restore uses again. The gateway's was the higher, so it seemed to have every edit.

**Fix** (rule 152). A heartbeat names the last edit in its map, whose id is random. If the controller's map had another by that version, the node is sent
that map, the version is raised past the node's if need be, and no edit is done until the gateways have it. A grant names the edit too, so a gateway that was cut off meanwhile
starts no call under the lost map.

Controllers that are left running themselves could change nothing, and said nothing, as a read that found an earlier version passed for one that found no news. It is now
an error, which `hence status` and every edit show, with the remedy. They still wait for an operator: etcd can go back by accident, and following it would bring back revoked keys.

**Tests.** The three in `control/tests/control/restores.rs`, and the gateway's `a_lease_does_not_return_under_a_map_that_the_registry_has_lost`.

**Cost.** Eight bytes in each heartbeat and each grant.

An independent check lost more edits than a map remembers. The gateway then could not tell, gave itself the benefit of the doubt, and took a revoked key. It now needs the same edit,
so controllers name a later version before the map forgets the one that grants name. That sends gateways the map once in 64 edits that do not concern them. The tests are
`a_lease_does_not_return_under_a_lost_map_that_has_forgotten_its_early_edits` and `a_grant_names_an_edit_that_gateways_remember_however_many_did_not_concern_them`.

An independent check made 100 edits and then froze a gateway until its lease lapsed. The lease returned.
