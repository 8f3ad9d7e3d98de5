# `hence storage recover` emptied an id that a store could read

**How it showed.** Seed 9304447 of `--focus losses`, one of about 2,600 in an independent check. A ledger lost records while an id was set aside on every replica. One of them could read it again, and the command gave up its keys all the same.

**Cause.** No replica had the id whole, so the settlement did not list it. Rows with some of the lost records then stopped at the loss, and were taken for rows that can never be brought up to date. Those are not offered for a salvage.

**Fix.** Rows that a settlement leaves out are tried again in each round, and stay on offer, whether or not they have any of the loss.

**Test.** `rows_that_are_mended_with_part_of_a_loss_can_be_salvaged`.

**Cost.** Such rows are read once a round until the operator comes, which was not measured. They do not go on by themselves, as a store that is down may have more.

An independent check found that this fix took the id off the store's list of what is lost for part of each round, while the rows were replayed. The command acts only on what is lost in every report, so it could
say that nothing was lost, and leave the id unreadable. Such rows now stay on the list, and the test looks at every report.
