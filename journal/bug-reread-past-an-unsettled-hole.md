# Rows that were read again past a hole differed from a store that had been down

**How it showed.** In the simulation (`--focus losses`, seed 9105213), a settlement said that a span kept all of a loss, and its replicas had none. In a scripted form, the replicas then differed for good.

**Cause.** Rows that are set aside with none of a loss go on without it once they can be read, even if the settlement leaves their span out. It listed them only if no store had any of the loss (rule 176).
So a store that came back with all of a hole had no reason to give way.

**Fix** (rule 214). The settlement lists them wherever no replica is whole. A replay goes on in those of its spans that agree with the settlement, where one that did not had stopped them all.

**Test.** `rule_214_rows_that_are_read_again_past_a_hole_agree_with_a_store_that_was_down`.

**Cost.** If those rows then prove damaged, a store that returns with more of the loss gives way all the same, and `hence storage recover` has to go back to its rows.

**What is left.** Rows that are known to be unreadable at the settlement are not listed, nor are those of a store that has nothing whole. If they are mended later, while a store that has all of a hole is still down,
the replicas differ there, and `hence verify` says so. To list them would make the only good copy give way to rows that are most likely lost.
`known_issue_rows_that_are_mended_after_a_hole_is_settled_differ_from_a_store_that_was_down` shows it.
