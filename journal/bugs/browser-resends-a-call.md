# The client denied a write that a browser had sent twice

**How it showed.** A mutation was applied, and its connection was reset. Chromium sent it again, the JWT had expired, and the client said `applied: "no"`.

**The cause.** The client took one `fetch` for one attempt.

**The fix.** Outside Node, only a function's own error is a `"no"` once the call has been sent.

**Tests.** `console/test/client.test.mjs`, in Chromium.

**What it cost.** A page gets `"unknown"` for a plain 401 or 403.

**Found by** an independent test.
