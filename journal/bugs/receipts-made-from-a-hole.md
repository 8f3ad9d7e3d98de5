# A member took a hole in the records to have had no receipts

**How it showed.** In the simulation (`--focus losses`, seed 6015140, just after 7fee5a2), `hence verify` said that a ledger's members differed. One lacked two receipts. By reading, it would have applied those keys again had it led.

**Cause.** `hence ledger recover` had given up two records, whose receipts were sound. A newcomer filled that hole with nothing, and restarted before it had copied the receipts. It then made its missing receipts from its log, hole and all.

**Fix** (rule 206). It leaves such holes out, and copies their receipts from other nodes.

**Test.** `rule_206_receipts_are_not_made_afresh_from_a_hole_in_the_records`.

**Cost.** None.

**With no epoch.** An independent check found that the holes were known only from the member's `.epoch` file, so the members still differed if that was damaged too. Such a member now takes the holes from the map, without which it does not start.
`rule_206_a_member_that_has_lost_its_epoch_too_knows_the_holes_from_the_map` failed before that.

**With an old map too.** A first map from before the recovery, as a controller that is cut off may give, still left it unaware. The log has its own epoch's number, so the member can tell. It then makes no receipts, and copies them all.
If no node has them the ledger asks for an operator, and a restart with a current map makes them. `rule_206_a_member_that_cannot_know_the_holes_makes_no_receipts` failed before that.
