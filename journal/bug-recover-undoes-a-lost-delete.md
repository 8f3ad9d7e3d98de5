# `hence storage recover` brought back a value whose delete only stores had

**How it showed.** In the simulation (`--focus losses`, seed 9203010), a key lacked a record that a ledger had lost, though one store could read the key. In a scripted form, a deleted register had its value again.

**Cause.** An id with no sound value was taken to have nothing to lose, so it was emptied and the ledgers' records were replayed. But a tombstone may be all that is left of a delete, while a ledger still has the put.

**Fix** (rule 216). Such an id is salvaged, and lenders send their tombstones too. It needs no flag, as before. `hence ledger recover` makes no such salvage by itself.

**Test.** `rule_216_a_salvage_keeps_a_delete_that_only_stores_have`.

**Cost.** A second record where one did. A tombstone that a merge has dropped is no copy, and that delete can still be lost with its ledger.
