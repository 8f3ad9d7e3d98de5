# A restored registry forgot an import

**How it showed.** An independent test restored etcd to before an import began. If that was unfinished, its lines stayed on every store's disk: `hence status` named
no import, `--abort` said that there was none, and a cluster that it had filled refused writes. If it was done, running it again with the same `--name` imported it again.

**The cause.** The commands went by the map alone. Stores keep what they have staged while the map names no later import, as its record may yet come.

**The fix,** for the lines. Stores already report what they stage. `hence status` warns if that is later than the map's last import, and `--abort` then begins an
empty import and aborts it. Stores drop the lines as after any later import: once they are past its id, and so past any record of the forgotten one.

**The test.** `an_unfinished_import_that_a_restored_registry_has_forgotten…`, from end to end.

**What it cost.** Nothing. If the command dies between its two edits, `hence status` names the empty import, and a second `--abort` ends it.

**Still open:** the name (`known_issue_a_restored_registry_forgets_an_imports_name`). Only the map has it. A fix would put it in the import's record and in the stores' manifests, which
changes both formats; it has not been tried. Refusing every named import while stores know of one that the map does not would also refuse new ones, and was not taken.

An independent test attacked the fix on real processes.
