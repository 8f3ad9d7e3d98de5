# Six watching tabs hung every call

**How it showed.** On a plain HTTP gateway, no call of any tab was answered.

**The cause.** Each wait held one of the browser's six connections.

**The fix.** Without HTTPS a wait needs one of two Web Locks. A client that gets none asks once a second.

**Tests.** `console/test/client.test.mjs`.

**What it cost.** Such tabs see changes up to a second late, and run their queries every second. Insecure pages have no locks, so they all do.

**Found by** an independent test.
