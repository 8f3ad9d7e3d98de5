# A mutation gains a guard

## The problem

A guard names a request's receipt and chooses its ledger. So a deploy that added one was refused, and told the developer to rename the function.
But the race that calls for a guard is found after release, and installed clients call the old name for years.

## Options

| Option | |
|---|---|
| Look for the receipt under no guard, and then commit under the guard | A copy that still runs the old code can commit between the two steps |
| Begin under no guard and move, but only for twice a receipt's life | A request with no client's key is named by its count of moves, so two attempts on either side of that moment would not meet. Nor would those with a computed guard whose value has changed. A rollback would also be refused afterwards |
| **Begin under no guard and move, for good** | Chosen. It is the move that computed guards already make, and costs one more commit a call |

The first two were rejected by reasoning, and none was timed.

The gateway decides where a request begins, and says so in the request. Had the executor gone by its manifest, a request that was given newer code on a later attempt would have begun elsewhere.

## Tests

`deploys.rs` retries every key after each of four changes of guard and after the function has gone, and races copies of calls with the deploy. The simulation does not deploy such a change, but [`hence-check` does](checking-four-features.md).
Three tests used a gained guard as their example of a refused deploy. Two now use a changed guard, and the third's list has lost that row.
A fourth, of restored registries, now requires that a gained guard is noted where it required a refusal.
