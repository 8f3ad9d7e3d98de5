# The client said "not applied" of a payment that had been

**How it showed.** An app called again with the key of a call whose outcome was unknown, and met a 401. The client said `applied: "no"`.

**The cause.** It took a call's first attempt for its key's first.

**The fix.** With a key that the caller gave, only a 422 is a "no". `hence call` likewise says that the outcome is unknown if a refusal follows an attempt without an answer.

**Tests.** "a refusal says that nothing was applied only of a key that was never sent before".

**What it cost.** A caller that gives a fresh key of its own is told "unknown" where "no" would be true.

**Found by** the independent reviews of b050f8b.
