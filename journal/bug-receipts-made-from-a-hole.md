# A member took a hole in the records to have had no receipts

**How it showed.** In the simulation (`--focus losses`, seed 6015140, just after 7fee5a2), `hence verify` said that a ledger's members differed. One lacked two receipts. By reading, it would have applied those keys again had it led.

**Cause.** `hence ledger recover` had given up two records, whose receipts were sound. A newcomer filled that hole with nothing, and restarted before it had copied the receipts. It then made its missing receipts from its log, hole and all.

**Fix** (rule 206). It leaves such holes out, and copies their receipts from other nodes.

**Test.** `rule_206_receipts_are_not_made_afresh_from_a_hole_in_the_records`.

**Cost.** None.

**Still open.** An independent check found that the holes are known only from the member's `.epoch` file. With that file zeroed too, the test above ends with "the members of ledger 0 differ", as without the fix.
By reading, that member would apply those keys again if it led. No fix was tried, as it was found too late. A member with no sound epoch could copy its missing receipts, and make none until it has entered one.
