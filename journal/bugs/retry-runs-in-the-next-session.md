# A retry ran without its session

**Found by** an independent test.

**How it showed.** By reading: a call that was between attempts when another got `lost_history` was sent again with no token, and applied.

**Cause.** Each attempt took the session's present tokens.

**Fix.** Such a call gets the same error.

**Test.** `a call that is between attempts when another ends its session is refused too`.

**Cost.** None.
