# Copies of one request got both a 400 and a 200

**Found by** an independent test of the [new names of routes' receipts](../naming-a-routes-receipt.md), before any release had them.

**How it showed.** A stranger sent exact copies with a guessable key to three gateways at once, and the route's runs differed by chance. About one request in 150 was applied while its sender was told 400.

**The cause.** A refusal is saved under another name than a success, and each is a mark of the other. A ledger looked for marks among its saved receipts, but not in the batch that it was making. That gap was known, and wrongly thought harmless.

**The fix.** It looks in both.

**Tests.** `of_two_attempts_in_one_batch_that_are_each_others_marks_only_one_counts`.

**What it cost.** Nothing.
