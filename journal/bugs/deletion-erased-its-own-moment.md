# `storage delete` erased a write in its own moment

**Found by** an independent test of the operator's commands. [The first fix](deleting-lost-spans-erased-new-keys.md) left it.

**How it showed.** A write between the command's reading of the ledgers and its record was erased. With a timer running, the command always refused.

**Cause.** The record emptied its spans as of its own time.

**Fix.** The record names a time: the highest to which any ledger has trimmed. Each store sets aside empty rows as of then, and replays the ledgers over them, as it does for rows that can be read again. The manifest keeps the record's own time too, or a store that restarted would serve the result at earlier snapshots. A restore and an offline export go back through the log in the same way, and the backup keeps that log. The time rides in the unused family of the write, so the ledgers' format is as it was.

The command still refuses for what a replay cannot bring back: rows that were folded above unnoticed damage, and writes from before an import. Both lie in the past, so that check has no race.

An offline export also applied a deletion or an import before other ledgers' records of the same microsecond, where stores apply it after them. That was found by reading, and is mended too (`a_deletion_erases_the_same_writes_as_in_a_store`).

**Tests.** `a_deletion_spares_later_writes`, `writes_in_the_moment_of_a_deletion_outlast_it…`, `later_writes_are_spared_though_stores_restart…`, and half of the deletions of `hence-sim --focus deletions`.

**Cost.** Stores replay the log since the loss. While they do, their manifests have a fourth appendix. A backup whose log begins after that time takes new images.
