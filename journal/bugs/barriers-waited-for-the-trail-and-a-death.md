# A barrier waited out the floors' trail, and then a dead gateway's lease

**Found by** an independent test with 22 gateways. A barrier across a gateway's death took 1.43 s, where the manual says 1.25 leases.

**Cause.** [Floors trailed the frontier by 200 ms](../floors-that-caches-have-reached.md) for every gateway, so that few calls would wait for a late cache. A gateway that died during those 200 ms had not yet raised its floor.
With brokers the trail was kept to 40 ms for that reason, and there calls did wait for late caches.

**Fix.** A controller offers a floor after 40 ms, and insists on it after 200 (`control/src/trail.rs`). A gateway takes the offer as far as its own cache has come. So it is out of a barrier's way after 40 ms unless its own cache is late. Brokered leases now have the same two steps.

**Tests.** `a_barrier_waits_for_a_dead_gateway_or_for_late_caches_and_not_for_both` and `frequent_barriers_make_no_call_wait_for_a_cache_that_is_a_little_late`. In the simulation of the whole cluster, some gateways take no offer.

**Cost.** Eight bytes in each grant and round. With brokers, a barrier waits up to 160 ms longer for a cache that is late. A gateway with no cache on its machine takes each offer at once, so its calls have only the first 40 ms of the trail,
as all have until an upgrade to level 2 is finalised.
