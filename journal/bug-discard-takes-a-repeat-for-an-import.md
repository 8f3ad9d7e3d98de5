# A key that was given up also lost the writes before a repeat of an import's record

**How it showed.** In the simulation, `hence storage recover` gave up a key, and the ledgers' records were replayed over nothing. Writes from between an import's record and a repeat of it were left out.

**Cause.** What an import replaced must not come back, so the replay begins afresh at an import's record. It did so at repeats too. A record is repeated if it is sent again after its receipt has
expired, and a controller sent it every 200 ms for as long as the registry was down.

**Fix.** A controller that knows the record to be saved does not send it again. A replay passes over the repeat of a record that it has met.

**Still open:** the first record has been trimmed, and the repeat has not. That needs the import to stay uncommitted in the map for `--receipt-life-s`, and then another controller or process to lead.
A replica that has lost its disk since is sent the same records whether the import took effect earlier or only now, and every replica must replay alike. So the others cannot go by what they remember.
The map's time of the import is no help, as in just this case it is that of the repeat. One store would have to replay for all, as in a salvage, and that was not built.

**Tests.** `a_discard_keeps_the_writes_between_an_imports_record_and_its_repeat`, `an_imports_record_is_not_sent_again_while_the_registry_is_down`, and
`known_issue_a_discard_takes_a_repeat_for_an_import_once_that_is_trimmed`.

**Cost.** None.
