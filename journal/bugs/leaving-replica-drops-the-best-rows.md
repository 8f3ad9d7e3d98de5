# A replica that was leaving dropped the only rows that a settlement had kept

**How it showed.** In the simulation (`--focus losses`, seed 6001011 at fa6bd5b), a range had no whole replica after `hence ledger recover`, though no store's rows were harmed. Only
`hence storage recover` could have brought it back, without records that one store had had.

**Cause.** A move had just ended, and the store that was leaving had the most of the lost records, so its rows were chosen. The next edit let it go, since the three replicas' last reports
called them whole. They then read the settlement and gave way, with nobody left to copy from.

**Fix** (rule 179). A replica that is leaving stays until the others are synced past every loss in the map.

**Test.** `rule_179_a_replica_that_is_leaving_stays_until_the_others_are_past_a_loss`.

**Cost.** During a recovery, such a store keeps its rows for as long as the others take to copy them.
