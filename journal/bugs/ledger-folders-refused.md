# Ledgers refused the folders of b050f8b

**How it showed.** An independent check started a cluster of b050f8b with this build, to see its misplaced copies move. Every storage node refused its folder, unharmed.
With no backup and no export, no cluster that had data could have taken any of these fixes.

**The cause.** A ledger's format is a fingerprint of its types. Two fixes each added a last variant, to `Op` and to `Issued`. The old bytes still decode, but the fingerprint moved.

**The fix.** A format can extend an earlier one, whose folders it takes and marks as its own. The ledgers' does so only for this pair of fingerprints, so a further change is refused until someone has looked.

**Tests.** `a_ledger_takes_a_folder_of_the_format_that_its_own_extends` and `a_folder_of_an_extended_format_is_taken_and_then_closed_to_the_earlier_one`. They check the marks.
The contents were checked by hand, with clusters that b050f8b had written: keys, tokens and receipts all held.

**It happened again** with `Op::DiscardAfterImport`, whose fingerprint extended nothing, so every older folder was refused. The first of those tests showed it, and now lists three formats.
Clusters of b050f8b and 8813138, with every kind of family, imports and both recoveries, were then started with 23e5c9cd. Their values were the same, keys got their first outcomes, and `hence verify` passed.
After one of some 20 further restarts, the check's read differed from the one before it. Neither answer had been kept, and the next read was right. That was not traced.

**What it cost.** Once this build has started on a folder, b050f8b refuses it.
