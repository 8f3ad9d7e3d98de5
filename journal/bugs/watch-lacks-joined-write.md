# A watch lacked a write that its session had joined

**How it showed.** A page saved in another session and joined it. A result that was under way then took the edit off the screen.

**The cause.** Watches heard only of mutations in the client's own session.

**The fix.** An answer to a request from before a join is dropped, and the watches are asked again.

**Tests.** `sdk/test/watch.test.mjs`.

**What it cost.** One more request after a join. Watches give nothing for as long as new tokens are joined faster than answers come.

**Found by** an independent test.

**Why joins can still starve them.** A mutation's caller can be kept waiting until an answer has come, but `join` returns at once. If every answer was asked for before the latest join, each may lack a joined write,
and tokens are opaque, so the client cannot tell. It must drop them or break the promise. It tells `onError` after `giveUpAfterMs`.
