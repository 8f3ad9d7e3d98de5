# Deleting lost spans erased sound keys

**Found by** an independent test of the operator's commands.

**How it showed.** The documented pipeline erased all 100 orders that were made after the damage.

**Cause.** A deletion clears its spans as of its own time.

**Fix.** The command reads the ledgers' logs, which are not trimmed while an id is lost, and refuses if they have a write there. A write between that reading and the deletion is still erased: the command reads once more, names it and fails. Two ways to keep the writes were weighed and not built. Appending them again would overwrite newer ones. Repairing from empty rows leaves no record, so a store whose old files return would differ.

**Test.** `a_deletion_erases_no_later_write_unless_it_is_told_to`.

**Cost.** It reads every log once.
