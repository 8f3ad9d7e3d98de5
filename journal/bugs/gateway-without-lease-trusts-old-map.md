# A gateway without a lease refused calls by its old map

**How it showed.** A gateway that was cut off answered 404 for a new function and 401 for a new key, neither of which is retried.

**The cause.** Calls were checked before the lease was looked at.

**The fix.** Without a lease, every refusal that rests on the map is `503 no_lease` (rule 86). Such calls do not wait, so strangers cannot fill the room of those that do.

**Tests.** `a_gateway_without_a_lease_refuses_nothing_for_good_on_the_word_of_its_map`.

**What it cost.** A wrong key gets 503 from a gateway without a lease. For the second in which its lease outlasts a cut, a gateway still goes by its old map.

**Found by** the independent reviews of b050f8b.
