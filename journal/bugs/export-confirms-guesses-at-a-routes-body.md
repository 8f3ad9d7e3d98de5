# A backup confirmed guesses at a route's body

**Found by** an independent test of routes.

**How it showed.** A PIN that was posted with a guessable key, and never stored, was found by sending guesses to an unrelated cluster and comparing the names of receipts.

**The cause.** The hash that replaced the key had no secret in it, and the salt went only into the fingerprint.

**The fix.** Each name that has a hash of such a request is salted, and a restore or an export keeps only the part that comes from the key. The key alone chooses the ledger.

**Tests.** `an_export_confirms_no_guess_at_a_body`.

**What it cost.** For a receipt's life after a restore or an import, any request from a stranger with a key that was used gets 410, whatever its body.
