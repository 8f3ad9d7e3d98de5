# A retry applied twice once its move had expired

**Found by** an independent test of retries and guards.

**How it showed.** A call with a computed guard and an undated key timed out. After a deploy, a late retry got 200, and another, 25 s after that, was applied again.

**The cause.** The outcome can be found only through the receipts that move a key to its guard. Those dated from the first attempt, and expired first.

**The fix.** Rule 672. An attempt saves each move again before it follows it. So a move is older than the outcome by one request at most, which the grace that undated receipts have covers. The executor asks for that, and the ledger does not do it unasked, because the key may belong to an added ledger by now. If there is no room, the attempt only asks for its outcome.

**The cost.** One more commit for each move that such a retry follows.

**Tests.** `rule_672_…`, in the executor's `receipts.rs` and the ledger's `forwards.rs`.
