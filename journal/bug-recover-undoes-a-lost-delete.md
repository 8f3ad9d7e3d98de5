# `hence storage recover` brought back a value whose delete only stores had

**How it showed.** In the simulation (`--focus losses`, seed 9203010), a key lacked a record that a ledger had lost, though one store could read the key. In a scripted form, a deleted register had its value again.

**Cause.** An id with no sound value was taken to have nothing to lose, so it was emptied and the ledgers' records were replayed. But a tombstone may be all that is left of a delete, while a ledger still has the put.

**Fix** (rule 216). Such an id is salvaged, and lenders send their tombstones too. It needs no flag, as before. `hence ledger recover` makes no such salvage by itself.

**Test.** `rule_216_a_salvage_keeps_a_delete_that_only_stores_have`.

**Cost.** A second record where one did.

**What stays.** A merge may drop the tombstone while the ledger that lost the delete still has the put, as it has if trimming is held back. If every replica is then damaged in that id,
the value comes back: `known_issue_a_lost_delete_is_undone_once_its_tombstone_is_merged_away`. A key that is absent from damaged rows was either deleted or in the damaged block, and the salvage cannot tell which.
Merges could keep tombstones until the ledgers have trimmed past them, but `--purge-after-s` would then not hold for deleted ids while a store is down. That has not been tried.
