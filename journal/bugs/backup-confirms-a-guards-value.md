# A backup confirmed guesses at a guard's value

**Found by** a reading of SECURITY.md.

**How it showed.** Each guarded write went to the backup with a plain hash of its guard's name and value. An app that guards on a voucher's code, and stores only a slow hash of that, gave the backup's reader a quick one.

**The cause.** The backup kept all of a receipt. A ledger needs the guard to order later requests, but every view in a restored cluster already holds every restored write.

**The fix.** Backups no longer store it. That ends the leak for a guard that names an argument, under a random idempotency key, which is what the clients send.

**Tests.** `a_backup_has_no_hash_of_the_guard_that_a_request_wrote_under`.

**What it cost.** Nothing.

**Moves.** A computed guard, or a route's, is also saved as a forwarding address, which was the same plain hash. From level 2 on that is masked with a hash of the idempotency key.
A request with no key has no retry that could reach a restored cluster, so a backup leaves its address out.
The tests are `a_saved_move_hides_its_guard…` and `a_backup_has_no_guard_that_a_request_with_no_key…`. It costs a hash for each move.

**No fix is possible if the key can be guessed too.** A restore needs only the backup, and the restored cluster must treat a retry otherwise than the same key under another value of the guard.
So whoever has the backup can restore it, and try guesses there. `known_issue_a_receipt_confirms_a_guess_at_a_guards_value…` shows that.
For the same reason a retry must reach the same ledger, so the choice of ledger rules out all but one wrong guess in so many ledgers.
A job that waits under a computed guard has that hash beside its arguments, which the backup shows anyway.

Two neighbouring complaints have no fix. A backup that an earlier release wrote keeps what it has until it expires. And a function that returns a password has put it in its
result, which every retry must get, after a restore too.
