# A sign-out left the earlier user's results on the page

**How it showed.** One watch's listener signed the user out and called `refresh()`. The next listener was then given that user's inbox, and `refresh()` resolved though nothing had been asked again.
Also, if `token` did not return after a sign-out, the hooks kept the earlier user's results for `giveUpAfterMs`.

**The cause.** The user was checked once for each answer, before any listener ran. The hooks dropped results only when `token` had given another user's JWT, or had failed.

**The fix.** After a listener has called `refresh()`, the user is checked again before the next one runs. Stopping there whoever the user is would have let a page's watches advance apart.
That `refresh()` waits for the next answer. If `token` has not returned 250 ms after a `refresh()`, the hooks show no results until the next answer or error.

**Tests.** `a listener's refresh keeps…` in `sdk/test/watch.test.mjs`, and `no result shows after a refresh…` in `sdk/test/live.test.mjs`.

**What it cost.** `refresh()` calls `token` once or twice more. A page whose `token` is slow is blank for that time after a `refresh()`, even if the user is the same.

**Found by** an independent test of the clients.
