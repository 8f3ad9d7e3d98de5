# A gateway that had just been cut off refused a new key

**Found by** the project's own tests, where it was an expected failure, and then repeated by an independent test.

**How it showed.** For the rest of its lease, such a gateway gave a final 401 for a new key and a final 404 for a new function. It also went on serving a path that a deploy had closed.

**Cause.** Only commands that revoke something waited for the lease of a gateway that lacked their map.

**Fix.** `hence key --new`, `hence deploy` and `hence rollback` wait too. Having a controller confirm each refusal was the other way. That would hold every stranger's request for a renewal, and would not close the path.

**Test.** `a_new_key_or_deploy_outlasts_the_lease_of_a_gateway_that_lacks_it`. It replaces the expected failure, whose stand-in controllers changed the map with no such wait.

**Cost.** Those commands take up to 1.25 leases if a gateway has just died, or most controllers have just started.
