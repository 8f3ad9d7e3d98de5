# A route's retry applied again if one header differed

**Found by** an independent test of routes.

**How it showed.** A payment with a ULID as its key, and no credential, counted once for each `X-Request-Id` that a proxy gave it.

**The cause.** Such a key was replaced by a hash of the whole request, so that a stranger could not guess another's response. A retry with any new header then counted as new.

**The fix.** The headers have moved from the receipt's name to its fingerprint, and those that only trace a request are left out. A retry with other headers is refused. See [the design](../naming-a-routes-receipt.md).

**Tests.** `a_key_that_can_be_guessed_applies_once_and_gives_a_forger_nothing`.

**What it cost.** Two senders with no credential, whose key, URL and body are all the same, now get one response and one 409.
