# To abort an import after a restore could leave no range a good copy

**How it showed.** A snapshot of etcd was saved while an import was being sent. The import's record was saved, and everything stopped before the stores had taken it in.
After the restore, and before the ledgers were back, `hence status` said to resume or abort. After the abort, no id had a good copy, and nothing could be read.

**Cause.** Stores deleted what they had prepared at once. Then the record came, and each store went to copy its ranges from the others (rule 61).

**Fix.** Every replica's vote commits an import, even if the map does not know that its parts have ended. Until the ledgers are heard, the command refuses to abort one that a store has prepared, and it never aborts one that a store has taken in.
In case one is accepted all the same, a store keeps what it has prepared until its frontier has passed the time at which it heard of the abort, and takes it in if the record comes (rule 272).

**Tests.** `a_store_keeps_an_aborted_import_until_no_record_of_it_can_come`, `votes_commit_an_import_whose_end_a_restore_has_lost`, `a_prepared_import_is_not_aborted_before_the_ledgers_are_heard`.

**Cost.** Such rows stay a tick longer, or for as long as a ledger is stopped or the store's clock is ahead.
A store does not wait if its disk is too full to fold, as that could be for ever, nor long enough if its clock is behind by more than the outage.

**An independent check** read that the command still aborted it while the stores were down, or had taken it in but were yet to hear the ledgers, or were still short of the record.
It now needs a replica's word that there is no record (rule 280): `rule_280_no_import_is_aborted_until_a_replica_shows_that_it_has_no_record`.
So an ordinary abort fails too, after 10 s, while no store is up, or while one has prepared the import and no store's frontier moves.

**A second check** wiped one store after such a restore on a real cluster, started it alone, and had the abort accepted. One replica's word now counts only if it has rows and has passed the present.
Otherwise it takes most replicas of some range: `rule_280_a_replica_that_may_have_missed_the_commit_is_not_believed_alone`. So an abort also fails with two of three stores down, unless the third follows the ledgers.

**Open.** Two replicas of a range in the restored map may have been replaced before the commit, or wiped since. If only such stores are up, they look just like those of an import that never ended, with one machine down.
A replaced store does not know that it was, and a wiped one stages the import afresh, so neither can say whether it was there.
The abort is accepted and the import shows: `known_issue_an_import_that_is_aborted_after_a_restore_may_show`. Then rule 272 is the only protection, and a slow clock or a full disk defeats it: `known_issue_…_whose_clocks_are_slow`.
To ask for a moving frontier every time would close both, but an import that has filled the disks could then not be aborted.
