# A route's retry applied twice after a deploy

**Found by** an independent test of routes.

**How it showed.** A deposit counted twice after `:account` became `:id`, and an order after its route gained or lost `access`.

**The cause.** The receipt was named by the guard and the caller that the present deploy gave the request, and its fingerprint had the pattern and the parameters' names.

**The fix.** A request first saves a move under a name that follows from what its client sent, as [the design](../naming-a-routes-receipt.md) describes.

**Tests.** `a_retry_gets_the_first_response_after_each_kind_of_deploy_and_after_its_rollback`.

**What it cost.** A route's write with a key takes one more trip to a ledger: see [the design](../naming-a-routes-receipt.md).
