# A change of controllers failed the calls that were running

**Found by** an independent test of scale. Each time that a controller joined or was removed, the calls that were running at every gateway got `503 no_lease`.

**Cause.** A new set of controllers voids a gateway's lease. The gateway noted that as if it had never had one, so it did not hold finished calls back as it does after any other lapse.

**Fix.** The lease now ends at that moment. Controllers also grant again as soon as they can offer a floor above their probe, and do not wait for late caches.

**Test.** `calls_that_are_running_when_the_controllers_change_wait_for_the_next_lease`. It costs nothing.
