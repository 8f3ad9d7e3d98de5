# `storage delete` erased writes from before the damage was noticed

**Found by** an independent test of the operator's commands.

**How it showed.** Every store's table was removed under it. 100 later orders were folded into new tables and trimmed from the ledgers. The deletion erased them in silence.

**Cause.** [Its check](deleting-lost-spans-erased-new-keys.md) read only the ledgers, which trim until damage is noticed.

**Fix.** Each store now also reads what it has set aside, oldest run first, for sound rows above a place that is lost. The command refuses if there are any. Sparing those rows was weighed and not built: runs differ from store to store, so the replicas would.

**Test.** `a_deletion_erases_no_later_write_that_only_the_stores_have`.

**Cost.** One more reading of the lost spans, and two new messages.
