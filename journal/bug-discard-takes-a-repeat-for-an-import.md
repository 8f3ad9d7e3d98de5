# A key that was given up also lost the writes before a repeat of an import's record

**How it showed.** In the simulation, `hence storage recover` gave up a key, and the ledgers' records were replayed over nothing. Writes from between an import's record and a repeat of it were left out.

**Cause.** What an import replaced must not come back, so the replay begins afresh at an import's record. It did so at repeats too. A record is repeated if it is sent again after its receipt has
expired, and a controller sent it every 200 ms for as long as the registry was down.

**Fix.** A controller that knows the record to be saved does not send it again. A replay passes over the repeat of a record that it has met.

**If the first record has been trimmed** and the repeat has not, the replay could not tell. Nor may replicas go by what they remember, since one that has lost its disk must replay alike.
Now (rule 210) stores report the last import that they know of, and the operator's record names it. Each replica keeps that with the rows that it gives up, and passes over the records of that
import and of earlier ones. If every store that saw the first record is down or has lost its disk,
the command goes by the map's time for the import. An independent check found that it did not, and so dropped writes that it could have kept.

**What stays.** The map may have the time of the repeat, or a later import may have taken its place without being committed. With no store to say otherwise, the repeat then passes for the first record.
In the first case no fix of the command can help, since every disk that is left is as it would be had the repeat been the first. `known_issue_a_repeat_passes_for_an_import_that_nothing_remembers` shows that.

**Tests.** `a_discard_keeps_the_writes_between_an_imports_record_and_its_repeat`, `an_imports_record_is_not_sent_again_while_the_registry_is_down`,
`rule_210_a_discard_knows_a_repeat_though_the_imports_record_is_trimmed`, `rule_210_a_discard_knows_a_repeat_from_the_map_if_no_store_does` and `rule_210_replicas_that_never_saw_an_import_know_its_repeat_through_restarts`.

**Cost.** A new op, `DiscardAfterImport`, and a field in stores' reports. The manifest has a third appendix, and one without it is read as before.
