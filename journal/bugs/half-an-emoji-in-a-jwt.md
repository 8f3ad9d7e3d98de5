# A JWT with half an emoji got 401

**Found by** an independent test.

**How it showed.** A user whose name an issuer had cut short could not sign in.

**Cause.** All claims were parsed as Unicode.

**Fix.** Replacement characters take its place, except in the user's id, which is still refused.

**Test.** `half_an_emoji_is_refused_only_in_a_users_id`.

**Cost.** None.
