# After two ledgers were recovered, a range's best replica gave itself up

**How it showed.** In the simulation, two ledgers lost the ends of their logs. The replica that had the most of some ranges was chosen for both, and then dropped them all the
same. No store had them any more, though no store's disk was harmed.

**Cause.** It had copied a range at a time that its source had folded past. With the rows came the times of the source's newest records, which were later than the rows. The store
reported no more than its frontier. But between the end of one loss and that of the other its frontier moved, so its share of the second seemed to grow, and no longer matched what was kept.

**Fix** (rule 123). A fold keeps no such time above its own.

**Test.** `rule_123_copied_rows_claim_no_record_that_their_source_has_folded_since`. One of 800 seeds with `--focus losses` showed it.

**Cost.** None.
