# Read errors that passed ended every storage node

**How it showed.** Three seconds of read errors during a scrub, with no byte changed, ended all six storage nodes.
An independent review of b050f8b found it.

**Cause.** That of [bad sectors](ledger-bad-sectors.md).

**Fix.** To take such errors for bad sectors would be worse: all three members would set the same receipts aside at once. So a sector counts as bad only if the disk
reads some other part of the folder, both before and after. Until it does the read waits, for up to 30 s, and then the node exits as before.

**Test.** `read_errors_on_every_member_cost_nothing_once_they_have_passed`.

**Cost.** The node's other chores wait behind such a scrub. If the read is the serving thread's, the other members see a pause, and replace the node.

**Not covered.** Errors that hit some reads at random, and the same block twice, count as damage to that member. It then copies from the others.
That breaks no promise: it is one disk's damage, and the file is kept. The same piece on all three members at once is more than may be lost, and the ledger then stops rather than guesses.
