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

## If only a lender has merged it away

**How it showed.** A review of the first fix found it. The chosen store had missed the delete, or could not read that key, and the value came back though a lender had the delete. So did a counter's old sum, where the lender's rows added up to zero.

**Cause.** A loan was made of rows, so it could not say that a key is empty.

**Fix** (rule 301). The salvaged rows are first brought to the time of the lender's. The request for the loan then names their keys, and the lender adds a tombstone for each that it can search for in every run, and finds empty.
That is taken in like any other lent key, so it never replaces a newer sound one. Feeds are left out, as no op empties one.

**Tests.** `rule_301_a_salvage_keeps_a_lost_delete_that_only_a_lender_has_merged`, `rule_301_a_lender_deletes_a_key_that_the_salvaged_rows_cannot_read` and `rule_301_a_lender_empties_only_the_keys_that_it_knows_to_be_empty`.

**Cost.** `Survey::Begin` has a new field, `keys`. One loan covers about 16,000 keys, and the other ids wait for the next round, a second later. Speed was not measured.

An independent test attacked rule 301 on real processes.
