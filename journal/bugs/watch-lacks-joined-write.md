# A watch lacked a write that its session had joined

**How it showed.** A page saved in another session and joined it. A result that was under way then took the edit off the screen.

**The cause.** Watches heard only of mutations in the client's own session.

**The fix.** An answer to a request from before a join is dropped, and the watches are asked again.

**Tests.** `sdk/test/watch.test.mjs`.

**What it cost.** One more request after a join.

**Found by** an independent test.

**That let joins starve them.** A mutation's caller can be kept waiting until an answer has come, but `join` returns at once. If every answer was asked for before the latest join, each may lack a joined write,
and tokens are opaque, so the client cannot tell. No client can both show results and have each hold the latest join.
So once two answers in a row have been dropped and a second has passed, the next is shown, and the client asks again at once. That result holds all that was joined before it was asked for, as a call's does.
The test is `joins that overtake every answer…`.
