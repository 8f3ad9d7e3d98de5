# A key that was given up also lost the writes before a repeat of an import's record

**How it showed.** In the simulation, `hence storage recover` gave up a key, and the ledgers' records were replayed over nothing. Writes from between an import's record and a repeat of it were left out.

**Cause.** What an import replaced must not come back, so the replay begins afresh at an import's record. It did so at repeats too. A record is repeated if it is sent again after its receipt has
expired, and a controller sent it every 200 ms for as long as the registry was down.

**Fix.** A controller that knows the record to be saved does not send it again. A replay passes over the repeat of a record that it has met.

**If the first record has been trimmed** and the repeat has not, the replay could not tell. Nor may replicas go by what they remember, since one that has lost its disk must replay alike.
Now (rule 210) stores report the last import that they know of, and the operator's record names it. Each replica keeps that with the rows that it gives up, and passes over the records of that
import and of earlier ones. Only if every store that saw the first record is down or has lost its disk does a repeat pass for it: the disks that are left are then as they would be had it been the first.

**Tests.** `a_discard_keeps_the_writes_between_an_imports_record_and_its_repeat`, `an_imports_record_is_not_sent_again_while_the_registry_is_down`,
`rule_210_a_discard_knows_a_repeat_though_the_imports_record_is_trimmed` and `rule_210_replicas_that_never_saw_an_import_know_its_repeat_through_restarts`.

**Cost.** A new op, `DiscardAfterImport`, and a field in stores' reports. The manifest has a third appendix, and one without it is read as before.
