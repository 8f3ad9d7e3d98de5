# To abort an import after a restore could leave no range a good copy

**How it showed.** A snapshot of etcd was saved while an import was being sent. The import's record was saved, and everything stopped before the stores had taken it in.
After the restore, and before the ledgers were back, `hence status` said to resume or abort. After the abort, no id had a good copy, and nothing could be read.

**Cause.** Stores deleted what they had prepared at once. Then the record came, and each store went to copy its ranges from the others (rule 61).

**Fix.** Every replica's vote commits an import, even if the map does not know that its parts have ended. Until the ledgers are heard, the command refuses to abort one that a store has prepared, and it never aborts one that a store has taken in.
If stores are down it is still accepted. So a store keeps what it has prepared until its frontier has passed the time at which it heard of the abort, and takes it in if the record comes (rule 272).

**Tests.** `a_store_keeps_an_aborted_import_until_no_record_of_it_can_come`, `votes_commit_an_import_whose_end_a_restore_has_lost`, `a_prepared_import_is_not_aborted_before_the_ledgers_are_heard`.

**Cost.** Such rows stay a tick longer, or for as long as a ledger is stopped or the store's clock is ahead.
A store does not wait if its disk is too full to fold, as that could be for ever, nor long enough if its clock is behind by more than the outage.

**Open.** An abort that is accepted while the stores are down does not stop such an import from showing: `known_issue_an_import_that_is_aborted_after_a_restore_may_show`.
With no store to ask, a controller cannot tell this from an import that never ended. Refusing every such abort would close it, at the price of ordinary ones.
