# Giving up rows can undo what stores had kept of a ledger's loss

**Open.** It takes two losses, and both recover commands. It was found by reading changes to the simulation's model, which now expects it, so no seed reports it.

**Cause.** A key that is given up is rebuilt from the records that the ledgers still have. Stores may have kept records that a ledger has lost, and those cannot be replayed.

- The key loses those writes, however recent. So does a sound key of a salvaged id, if its rows were set aside before they came (seed 6009000 of `--focus losses`).
- A replay knows of an import only by its record. If that is lost, the key gets the writes from before it (seed 6014125). Where the stores had kept the import, writes that it replaced come back. Whether they had in that seed was not checked.

**Tests.** `known_issue_a_salvage_drops_a_write_that_stores_had_kept_of_a_loss` and `known_issue_a_discard_undoes_an_import_that_stores_had_kept_of_a_loss`.

**No fix was tried.** It was found too late, and both need more than a replay has. For the import, the operator's record could name the last one that took effect, so that every replica replays from there.
