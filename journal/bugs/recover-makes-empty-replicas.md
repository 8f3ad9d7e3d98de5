# Empty stores passed for replicas after `hence ledger recover`

**How it showed.** A ledger's three machines were replaced. The new stores called themselves whole with no rows, and 92 of 200 old
keys read as absent.

**Cause.** The recovered log began at time zero with nothing trimmed, so a new disk replayed it and took that for the whole history.

**Fix.** All that came before is now a [loss](recover-leaves-replicas-apart.md), of which an empty store has nothing, so it copies.
It counts as a replica only if every store is up and none has ever had a record. While a store is down, one that is more than twice
`--history-s` short of the newest known record does not count either. Such a range is listed as lost until a better store starts.

**Tests.** `empty_disks_do_not_pass_for_replicas_after_a_ledger_has_lost_everything`, and the ledger's
`a_log_that_begins_afresh_does_not_pass_for_the_whole_history_or_take_an_old_key_as_new`.

**Cost.** As there.

**Found by** the independent reviews of b050f8b.
