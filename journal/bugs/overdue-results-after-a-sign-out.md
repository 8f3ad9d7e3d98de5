# Hooks showed the earlier user's results again after a sign-out

**Found by** following up a lead of an independent test of the clients: that hooks keep their results while `token` hangs. That had been fixed, but for this way round it.

**How it showed.** The watches had had no answer for `giveUpAfterMs`. The user signed out, the page called `refresh()`, and `token` was slow to return. The hooks showed the earlier user's results, beside the error `timed_out`.

**The cause.** The refresh ended the request under way, so the client reported that its results were overdue. Any trouble ends a refresh and shows the last results again, and this one was reported without asking who is signed in.

**The fix.** After a refresh, that trouble waits for `token`.

**Test.** `results that have long been overdue do not show again while the token is awaited`, in `sdk/test/live.test.mjs`.

The same test's other lead was that a watch may lack a write of another client in its session. That did not repeat: none of 448 results lacked one of 398 such writes, made through another gateway.

**Cost.** The error comes later while `token` hangs.
