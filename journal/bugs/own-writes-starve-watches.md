# A client's own writes starved its watches

**How it showed.** With a write every second and a result that took 3 s, no watch gave a result or an error.

**The cause.** Each write dropped the answer under way, after waiting a second at most.

**The fix.** Once that wait has run out, writes wait up to 15 s, [if answers have proved that slow](writes-wait-for-failing-watches.md). Watches that are still overtaken for `giveUpAfterMs` say so.

**Tests.** `sdk/test/watch.test.mjs`.

**What it cost.** On such a link a mutation's call returns as late as the watches' answer.

**Found by** an independent test.
