# `hence storage recover` gave up sound keys for a read error that passed

**How it showed.** An independent check of [rule 215](salvage-picks-the-worse-store.md) reproduced three forms.

- A store's reads failed while it gathered or lent its sound keys. Those keys were erased on every replica.
- A store's reads failed while the command looked for copies. Its whole, sound copy was given up.
- A lender's rows became whole just before the record. It lent nothing, and gave way to the damaged ones.

**Cause.** What a disk fails to read comes back as zeroes, and so looks like damage. A salvage read its rows once, and took an empty loan for a complete one.

**Fix** (rules 217 and 218). The sound keys are read twice, with a read of a new file in between, and the salvage tries again unless all that agrees. A lender is asked only for the spans that it offered, and refuses
unless it has them. The id then stays lost, so the command goes on to the best rows that there are now. A round in which the disk failed to read a new file does not count as one of the two that the command waits for.

**Tests.** Three of `rule_217_…`, and `rule_218_nothing_is_confirmed_as_lost_while_a_store_can_read_no_file`.

**Cost.** Salvaged rows are read once more, which was not measured. A store whose disk reads nothing holds up the command until it is stopped. No format or message changed.

An independent check found that the command waited for such a store even when no id was lost, and failed after two minutes. It now ends at once then (`no_store_is_waited_for_if_nothing_is_lost`).

**Still open.** A sector that fails in both readings, on a disk that reads other files, counts as damaged: `known_issue_a_block_that_fails_throughout_a_salvage_is_given_up`.
Take that run, and one in which the sector is never read again. They are the same until the salvage ends, and in the second it must end. More readings would only move the moment.

**Ended** with the mechanism: [stores never go on with holes](../no-holes-in-stores.md).
