# `hence storage recover` brought back a value whose delete only stores had

**How it showed.** In the simulation (`--focus losses`, seed 9203010), a key lacked a record that a ledger had lost, though one store could read the key. In a scripted form, a deleted register had its value again.

**Cause.** An id with no sound value was taken to have nothing to lose, so it was emptied and the ledgers' records were replayed. But a tombstone may be all that is left of a delete, while a ledger still has the put.

**Fix** (rule 216). Such an id is salvaged, and lenders send their tombstones too. It needs no flag, as before. `hence ledger recover` makes no such salvage by itself.

**Test.** `rule_216_a_salvage_keeps_a_delete_that_only_stores_have`.

**Cost.** A second record where one did.

## Once the tombstone is merged away

**How it showed.** A merge dropped the tombstone while the ledger that lost the delete still had the put. Every replica was then damaged in that id, and the value came back.

**Cause.** A salvage took only keys with rows for sound, and replayed the ledgers' records for all the others.

**Fix** (rule 226). A key is sound too if every run can be searched for it and none has a row. It then takes no record from before the salvaged rows, and no loan from an older store.
Each key is judged once, so a read error that passes cannot let a put through and hold back its delete. An id with any legible row is salvaged, and not emptied.
Merges are unchanged. To keep tombstones until the ledgers trim would have kept deleted ids beyond `--purge-after-s`, and was not built.

**Tests.** `rule_226_a_salvage_keeps_a_delete_whose_tombstone_is_merged_away`, and `rule_226_an_older_store_lends_no_key_that_the_salvaged_rows_have_deleted`.

**Cost.** A salvage looks up each key that the older records name, holds those records until a worker has done so, and may write the id's rows once more. Not measured. No format or message changed.

**What stays.** Only the chosen store's rows can show that a key is empty, as a loan is made of rows. If that store missed the delete, or cannot read the block in which the key would be,
a lender that has merged the tombstone away cannot correct it: `known_issue_a_lost_delete_is_undone_if_only_a_lender_has_merged_it`.
A loan would have to say which keys the lender cannot read, which needs a new message. Choosing the newest rows first, in place of rule 213, would mend the first form alone. Neither has been tried.
