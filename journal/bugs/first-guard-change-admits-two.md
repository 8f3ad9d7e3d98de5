# A first redeploy let two claims win

**Found by** an independent test of [the fix for respelt guards](changed-guard-admits-two.md).

**How it showed.** The leader of a ledger heard no controller during the first redeploy of an app, which respelt a guard. A claim of each code won one handle.

**The cause.** A ledger compared codes only if its map had a `GuardChange`, and there is none before the first redeploy, or after a restore.

**The fix.** An attempt says whether its code computes a guard. A ledger refuses code that its map lacks if that code, or the one in its map, computes any. That costs a byte in each attempt, and a look through the manifest for each guarded one. After a first deploy too, such calls wait until their ledger has heard.

**Tests.** `a_ledger_that_missed_a_first_redeploy…`.
