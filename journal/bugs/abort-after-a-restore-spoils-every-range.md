# To abort an import after a restore could leave no range a good copy

**How it showed.** A snapshot of etcd was saved while an import was being sent. The import's record was saved, and everything stopped before the stores had taken it in.
After the restore, and before the ledgers were back, `hence status` said to resume or abort. After the abort, no id had a good copy, and nothing could be read.
Who first found it was not recorded.

**Cause.** Stores deleted what they had prepared at once. Then the record came, and each store went to copy its ranges from the others (rule 61).

**Fix.** Every replica's vote commits an import, even if the map does not know that its parts have ended. The command refuses to abort one that may have been committed (see below).
In case one is accepted all the same, a store keeps what it has prepared until its frontier has passed the time at which it heard of the abort, and takes it in if the record comes (rule 272).

**Tests.** `a_store_keeps_an_aborted_import_until_no_record_of_it_can_come`, `votes_commit_an_import_whose_end_a_restore_has_lost`.

**Cost.** Such rows stay a tick longer, or for as long as a ledger is stopped or the store's clock is ahead.
A store does not wait if its disk is too full to fold, as that could be for ever, nor long enough if its clock is behind by more than the outage.

**Two independent checks** had the abort accepted all the same: while the stores were down or short of the record, and from one wiped store. The command then came to need the word of most replicas of some range.
That left two replicas that had been wiped since the commit, or replaced before it. They look just like those of an import that never ended, with one machine down. The import then showed, and a slow clock or a full disk defeated rule 272.

**Fix** (rule 280, `store/src/import/abort.rs`). What stores have not prepared no longer counts at all. The command waits for the frontier to move, since a ledger that stands still may have saved a record that it has yet to close.
For every id, some store with whole rows must then pass the present without meeting the record. We had thought that this would keep an import that has filled the disks from being aborted. It does not, as full stores go on following.
The abort that follows a bad first line, which had no check, now takes the same way.

**Tests.** Three of `rule_280_…` in `store/src/tests/importing.rs`. On real processes, `an_import_that_has_filled_the_disks_can_be_aborted` and `while_the_ledgers_are_down_it_takes_the_operators_word_to_abort_an_import`.

**Cost.** An abort waits for a heartbeat or two. While a ledger is stopped, or a range has no whole replica, it fails after 10 s, unless the operator says `--not-restored`. Rule 272 stays in case that is false.

**One of three storage nodes down** stops the ledgers, so an ordinary abort then needs the flag too, as an independent review noted. Nothing that the two other stores know can spare it that. Take two histories:

1. The import is staging on stores A, B and C, and C fails.
2. A snapshot is taken at the same moment. A and B fail, and are replaced by D and E. The import is committed on C, D and E. The snapshot is restored, and of the stores only A and B are started.

In both, A and B are most of every range's replicas, have whole rows and have prepared nothing. Neither has seen the map go back, as they never had a later one. The abort is right in the first and wrong in the second.
`rule_280_stores_that_had_no_part_in_a_commit_cannot_have_the_import_aborted` has such stores. The word of controllers that have run since the import began might tell the two apart, but they report no such thing, and it was not built.
We keep the refusal: it costs a flag at a time when no write is served anyway, and the old bug showed an import that was said to be aborted.

An independent test attacked rule 280 on real processes.
