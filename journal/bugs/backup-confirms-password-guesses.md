# A backup confirmed guesses at a password

**Found by** an independent test of retries and guards.

**How it showed.** The backups of unrelated clusters shared eight bytes for each sign-up with the same password, which the app stored only by PBKDF2.

**The cause.** A receipt's fingerprint was a plain hash of the function and its arguments.

**The fix.** The client's idempotency key, which is stored only as a hash, is part of the fingerprint. With no key, the arguments are left out. The cluster's secret would not have served, as a backup has the map.

**What is left.** A key that can be guessed gives no protection, and guesses can be confirmed for as long as a restore needs nothing but the backup. A restored cluster must give a retry its outcome, and other arguments a 409. So whoever has the backup can restore it, and try guesses. A secret that is kept apart would end that, but its loss would cost the restore its 409s. A slow hash of all arguments would slow every mutation. An independent review pointed out that a function could ask for one, or leave named arguments out of its fingerprint. Neither has been built, as an option leaves the default as it is. Nor can a shorter fingerprint serve: the share of wrong guesses that it lets pass is exactly the share of other arguments that get a wrong outcome in place of a 409.

**The cost.** A 409 takes one more trip to the ledger, which asks for the earlier form.

**Tests.** `a_receipt_confirms_no_guess_at_its_arguments_without_its_key`.
