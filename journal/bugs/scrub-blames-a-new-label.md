# A scrub took a sound label for damaged

**How it showed.** Seeds 1026 and 5000133 of the simulation: a ledger node reported a damaged folder, though no disk had been harmed.

**Cause.** A scrub compares the label with what it was when the read was queued. Since rule 71 a node that drops its copy writes a new
label, and that write does not wait its turn.

**Fix.** The finding is ignored if the label has been written since. That write has been synced, and the next pass reads it.

**Test.** `a_label_that_changes_under_a_scrub_is_not_taken_for_damaged`.

**Cost.** None.
