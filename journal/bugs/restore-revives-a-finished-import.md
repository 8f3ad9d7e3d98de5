# A restored registry brought back an import that had taken effect

**How it showed.** A snapshot of etcd was saved while an import was being sent, and restored after it was done. `hence status` said to run the command again or abort it.
The command waited for ever for stores that "do not answer". The abort said that nothing had been applied, which was false, and to import again then undid the writes since.

**Cause.** Stores take no lines for an import that they have taken in, and controllers waited only for their votes.

**Fix.** Stores already report their last import. If every replica names this one it is committed, and if they name a later one it is dropped (rule 271).
The restored map may not say where its input ended, so a command without a name that had joined it fails, and does not take it for its own.

**Tests.** `a_registry_that_is_restored_to_the_middle_of_an_import_learns_that_it_is_over`, `no_input_passes_for_that_of_an_import_whose_end_a_restore_has_lost`.

**Cost.** None. If the import had been aborted and another begun but not finished, the first must be aborted again before any can be sent.
