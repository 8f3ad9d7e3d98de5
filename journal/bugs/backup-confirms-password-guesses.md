# A backup confirmed guesses at a password

**Found by** an independent test of retries and guards.

**How it showed.** The backups of unrelated clusters shared eight bytes for each sign-up with the same password, which the app stored only by PBKDF2.

**The cause.** A receipt's fingerprint was a plain hash of the function and its arguments.

**The fix.** The client's idempotency key, which is stored only as a hash, is part of the fingerprint. With no key, the arguments are left out. The cluster's secret would not have served, as a backup has the map.

**What is left.** A key that can be guessed gives no protection, and guesses can be confirmed for as long as a restore needs nothing but the backup. A restored cluster must give a retry its outcome, and other arguments a 409. So whoever has the backup can restore it, and try guesses. A secret that is kept apart would end that, but its loss would cost the restore its 409s. A slow hash of all arguments would slow every mutation. An independent review pointed out that a function could ask for one, or leave named arguments out of its fingerprint. Neither has been built, as an option leaves the default as it is. Nor can a shorter fingerprint serve: the share of wrong guesses that it lets pass is exactly the share of other arguments that get a wrong outcome in place of a 409.

**The cost.** A 409 takes one more trip to the ledger, which asks for the earlier form.

**Tests.** `a_receipt_confirms_no_guess_at_its_arguments_without_its_key`.

## Leaving the fingerprint out of backups: built, and taken back

643f62ab has the code. A receipt whose key was no UUIDv7 went to the backup with no fingerprint and no outcome, and its retry got 410 after a restore. The backups' own tests were changed to accept that, and passed.

The whole suite then failed twelve more. The wrong guess was that only a restore reads receipts from a backup. `hence ledger recover` does too, and promises to lose nothing: five fault tests of lost ledgers got 410 for writes whose clients were still retrying. Four series of seeds failed as well. So the fix made a fault cost answers, for every client with UUIDv4 keys, which leak nothing. It was taken back rather than loosen those tests.

It also left a hole. A request that computes its guard has a first receipt that is *named* by a hash of its arguments and its key. Leaving that out would let a retry apply twice after a restore, if a deploy had changed the guard's value.

A narrower form is untried: the executor could mark the keys that are no UUID of any kind, and only those receipts be stripped.

**What stayed.** That first guard is a hash of the arguments with no key in it, and each such entry took it to the backup, even under a random key. Entries without writes now leave their guard out.
