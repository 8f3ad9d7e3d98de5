# A key that was given up also lost the writes before a repeat of an import's record

**How it showed.** In the simulation, `hence storage recover` gave up a key, and the ledgers' records were replayed over nothing. Writes from between an import's record and a repeat of it were left out.

**Cause.** What an import replaced must not come back, so the replay begins afresh at an import's record. It did so at repeats too. A record is repeated if it is sent again after its receipt has
expired, and a controller sent it every 200 ms for as long as the registry was down.

**Fix.** A controller that knows the record to be saved does not send it again. A replay passes over the repeat of a record that it has met.

**If the first record has been trimmed** and the repeat has not, the replay could not tell. Nor may replicas go by what they remember, since one that has lost its disk must replay alike.
Now (rule 210) stores report the last import that they know of, and the operator's record names it. Each replica keeps that with the rows that it gives up, and passes over the records of that
import and of earlier ones. If every store that saw the first record is down or has lost its disk,
the command goes by the map's time for the import. An independent check found that it did not, and so dropped writes that it could have kept.

**If nothing remembered the first record,** because the map had the time of the repeat and every store that saw the first was lost, no fix of the command could help: every disk that is left is as it would be had
the repeat been the first. So now there are no repeats (rule 310). A controller dates the record by the frontier of a store that has voted, has rows, and has seen no record. The ledger's receipts cover the time since,
and if they may not, it refuses. The controller then learns the record's time from a store that has taken it in. If every replica has lost both that and the prepared rows, the import is aborted, as a record could bring in nothing.
Rule 210 stays for the repeats that earlier builds have left in logs.

**Tests.** `a_discard_keeps_the_writes_between_an_imports_record_and_its_repeat`, `an_imports_record_is_not_sent_again_while_the_registry_is_down`,
`rule_210_a_discard_knows_a_repeat_though_the_imports_record_is_trimmed`, `rule_210_a_discard_knows_a_repeat_from_the_map_if_no_store_does` and `rule_210_replicas_that_never_saw_an_import_know_its_repeat_through_restarts`.
`rule_310_a_record_whose_receipt_has_expired_is_not_saved_again` and `rule_310_nor_is_one_that_nothing_remembers` each lost the write before.

**Cost.** A new op, `DiscardAfterImport`, and a field in stores' reports. The manifest has a third appendix, and one without it is read as before.
Rule 310 changes no format. An import that began over a receipt's life ago commits only while some store that has voted has a whole range, and follows the ledgers.

An independent test attacked rule 310 on real processes.
