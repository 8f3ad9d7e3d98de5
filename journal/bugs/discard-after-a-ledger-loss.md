# Giving up rows could undo what stores had kept of a ledger's loss

It takes two losses, and both recover commands. It was found by reading changes to the simulation's model, which had come to expect it.

## Writes that an import had replaced came back

**Cause.** A key that is given up is rebuilt from the records that the ledgers still have, and that replay knew of an import only by its record. If a ledger had lost that, the key got the writes from before it (seed 6014125 of `--focus losses`).

**Fix** (rule 210). Stores report the last import that they know of. If its record lies in a loss, the operator's record gives up all until that time. [The same note](discard-takes-a-repeat-for-an-import.md) tells its repeats.

**Test.** `rule_210_a_discard_keeps_nothing_from_before_an_import_whose_record_is_lost`. The model again expects nothing from before an import.

**Cost.** That of the note: a new op, a field in stores' reports, and an appendix to the manifest.

## A salvaged key lacks a lost write that other ids have

A sound key of a salvaged id lacks the records that a ledger has lost, if its rows were set aside before they came (seed 6009000). `known_issue_a_salvage_drops_a_write_that_stores_had_kept_of_a_loss` shows it.

**It is open, and no recovery can mend it.** A store folds nothing into an id that is set aside, so the write to that id was on the ledger's three disks alone, and all three are lost. Take the test's run, and one in which
the lost request wrote only to the other id: every disk that is left is the same in both. So it is `hence ledger recover` that loses the write, and this is one more way in which a lost request is kept in part.

Only a fourth copy would help. Stores could keep such records in memory for a salvage to use, but the loss of a ledger's disks is apt to restart them. On the disk they would be a second log, with no bound while the ids stay lost,
that settlements would have to count too. The second was not built.

An independent check agreed that no recovery can mend it. The argument does not rule out those two designs, since the stores had been sent the write.

**An attempt that fell short: the store keeps those writes in memory.** Each store kept what it was sent for its damaged spans, up to a sixteenth of its memory. The store that a salvage chose
put those that lay in a loss into its replay. It was built and run, and none of it is kept.

- The known issue's test then passed. With a restart of the stores between the loss and the salvage, it failed as before. So the issue would have stayed open.
- It had to leave out every span that the loss's settlement lists. By reading, a settlement that keeps nothing lets a retry through (rule 111), which the salvage would then apply again.
  A store that returns during the salvage could still have such a span listed, and that race was not closed.
- Of 800 seeds of `--focus losses` from 6009000, one used those records, and it failed: 6009135, which passes without the change. The check says that a set lacks a record which a disk had.
  That was not traced. The likely cause is the model, which expects a sound key to have just the lost records that its rows had. What a key kept would now depend on when a store last started,
  so the check would have to accept more.
- While any span is damaged, it hashes every id that the store is sent, also in the usual case that a peer has a copy.

The simulation now fails if a key lacks a record that any disk could still read, which [found another bug](salvage-picks-the-worse-store.md).

**Ended** with the mechanism: [stores never go on with holes](../no-holes-in-stores.md).
