# Writes got 504 for 3 s after `hence clock accept`

**Found by** reasoning, as the cost of [an earlier fix](paused-call-applied-again.md).

**How it showed.** After a later date was accepted, mutations whose keys were not UUIDv7s got 504 for 3 s, on any ledger that had ever forgotten a receipt.

**Cause.** A gateway cannot tell a jump of cluster time from a pause that its clock missed, so it dates what it reads next from before the jump. The ledger took those calls for days old.

**Fix.** A leader that sees cluster time jump forgets no receipt for 6 s plus the request limit. Meanwhile it judges a call's delay by the time just before the jump.

**Why it is safe.** The check exists because a late attempt may miss a receipt that has gone. No receipt has gone since that time, so the attempt finds all that it would have found then, and gets the verdict that it would have got.
A leader sees no jump when only a gateway was paused, and a new leader knows no earlier time than its own start. Both refuse as before.

**Turned down.** Telling gateways which jumps an operator made needs a new field, and a controller may learn the date from the others and not from the command. Comparing the gateway's clock with the controllers' is wrong if they were paused together and a ledger was not.

**Tests.** `calls_that_are_dated_from_just_before_an_accepted_jump_are_served` and `no_jump_lets_a_retry_that_was_held_up_be_applied_again`.
On real processes, one run of writes through a jump of 40 days got a 504 before the fix, and only 200s with it. That test was not kept, as a failover on a crowded machine would fail it.

**Cost.** Receipts stay up to 36 s longer after a jump. A ledger that changes its leader in those 3 s still refuses such calls.
