# A backup confirmed guesses at a password

**Found by** an independent test of retries and guards.

**How it showed.** The backups of unrelated clusters shared eight bytes for each sign-up with the same password, which the app stored only by PBKDF2.

**The cause.** A receipt's fingerprint was a plain hash of the function and its arguments.

**The fix.** The client's idempotency key, which is stored only as a hash, is part of the fingerprint. With no key, the arguments are left out. The cluster's secret would not have served, as a backup has the map.

**What is left.** A key that can be guessed gives no protection, and guesses can be confirmed for as long as a restore needs nothing but the backup. A restored cluster must give a retry its outcome, and other arguments a 409. So whoever has the backup can restore it, and try guesses. A secret that is kept apart would end that, but its loss would cost the restore its 409s. A slow hash of all arguments would slow every mutation. An independent review pointed out that a function could ask for one, or leave named arguments out of its fingerprint. Neither has been built, as an option leaves the default as it is. Nor can a shorter fingerprint serve: the share of wrong guesses that it lets pass is exactly the share of other arguments that get a wrong outcome in place of a 409.

**The cost.** A 409 takes one more trip to the ledger, which asks for the earlier form.

**Tests.** `a_receipt_confirms_no_guess_at_its_arguments_without_its_key`.

## Backups now leave the fingerprint out

The wrong guess above was that a restored cluster must give a retry its outcome. It must only never apply it twice, and 410 does that.

| Option | After a restore | Guesses |
|---|---|---|
| Strip every receipt | Every retry gets 410, the shipped client's too | None, but for the case below |
| **Strip those whose keys are not UUIDv7** | The shipped client gets its outcome, and other keys 410 | The same, as a UUIDv7 has 74 random bits |

The second was built. The format is unchanged: such a receipt has an outcome that ledgers know as withheld. Reading the code for this showed a worse form. The first guard of a request that computes its own is a hash of its arguments with no key in it, and each such entry took that hash to the backup. Entries without writes now leave their guard out.

**What is left.** That request's first receipt is also named by that hash together with its key, so a key that can be guessed still confirms a guess there. Leaving those receipts out of the backup would let a retry apply twice after a restore, if a deploy had changed its guard's value. Naming them without the arguments would make one key under two values of a guard a 409, where the two now count as different requests.
