# Writes waited for a copy, though whole members were back

**How it showed.** An independent check killed the three members of four ledgers, a second apart, and started them again. Writes waited for 16 s after that.

**Cause.** The newcomers had had no time to copy the receipts, of which each ledger had 150 MB. One of them led, and judged nothing until it had them all. The old members only served as its sources.

**Fix.** A leader that lacks receipts hands over to a backup that is whole. If neither is, it asks the other nodes, makes a learner of the one with the newest whole copy, and hands over to that (rule 192).

**Test.** `a_newcomer_that_leads_without_receipts_hands_over_to_a_former_member_that_returns`, and `a_whole_copy_takes_the_place_of_a_learner_that_has_none`, which an independent check added.

With one ledger of 400 MB and disks in memory, the first write came 0.85 s after the old members were started, and 2.55 s before the fix.

**Cost.** While it lacks receipts, a leader probes every other ledger node ten times a second. No message changed. If no node has a whole copy, writes still wait for one to be made.
