# A backup confirmed guesses at a guard's value

**Found by** a reading of SECURITY.md.

**How it showed.** Each guarded write went to the backup with a plain hash of its guard's name and value. An app that guards on a voucher's code, and stores only a slow hash of that, gave the backup's reader a quick one.

**The cause.** The backup kept all of a receipt. A ledger needs the guard to order later requests, but every view in a restored cluster already holds every restored write.

**The fix.** Backups no longer store it. That ends the leak for a guard that names an argument, under a random idempotency key, which is what the clients send.

**Tests.** `a_backup_has_no_hash_of_the_guard_that_a_request_wrote_under`.

**What it cost.** Nothing.

**What is left,** as `known_issue_a_receipt_confirms_a_guess_at_a_guards_value…` shows in one form:

| Where | Why it stays |
|---|---|
| A receipt's name, if its key can be guessed too | A restored cluster must find it with no secret. It could be named by the key alone there, which needs new names for all guarded calls |
| The move that a computed guard or a route saves | It could be masked by a random key, at a new level. That was not built |
| The choice of ledger, which rules out all but one wrong guess in so many ledgers | A retry must reach the same ledger after a restore |

A secret in the guard's hash would end all three. But a restored cluster would then need it to give any guarded retry its outcome, so it would be in the backup.

Two neighbouring complaints have no fix. A backup that an earlier release wrote keeps what it has until it expires. And a function that returns a password has put it in its
result, which every retry must get, after a restore too.
