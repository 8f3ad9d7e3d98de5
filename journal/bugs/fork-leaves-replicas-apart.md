# Replicas differed for good after a fork was ended

**How it showed.** Every store of a range had followed the branch that `hence ledger recover` gave up, and one had folded more of it.
None had a better copy to take, so each went on from its own rows.

**Cause.** Nothing chose between them.

**Fix** (rule 140). They set their rows aside, and the command saves a [salvage](range-lost-with-one-store.md) that picks the oldest for each
span. Those have least of the branch that was given up, and are sent most of the one that goes on. If a store is down, the command leaves that to
`hence storage recover` and says so, as that store may have a better copy.

**Test.** `replicas_that_all_knew_the_other_branch_are_alike_after_a_recovery`.

**Cost.** Such ranges are copied again, and cannot be read until one of the two commands has run to its end.

**An independent check** forked two ledgers of a real cluster under load. The command took 9 s, `hence verify` passed, and every write that was
acknowledged since was there. But the stores first had to [notice the fork](store-forgets-its-branch.md).
