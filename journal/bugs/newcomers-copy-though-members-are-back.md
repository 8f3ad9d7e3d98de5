# Newcomers went on copying though whole former members were back

**How it showed.** In a whole run of `hence-check`, four ledgers failed over to the same three nodes, and the old members were back within seconds. `hence verify` [passed after 11.7 s](verify-decodes-every-receipt.md#the-whole-run-again), and not within 10.

**Cause.** A leader looked for a node with a whole copy only while it lacked receipts itself (rule 192). Any other move waited until all three members were whole.

**Fix.** It looks while any member is not whole, and a planned move puts that node in such a member's place (rule 234). The node must be neither slow, full nor draining, and no whole member makes way.
The first such move waits the usual 2 s after a failover, so a short copy just finishes. The next follows at once. A slow or full member is still left first.

All three members of a ledger with 620 MB in each copy were killed a second apart under load, and started again, with links of 120 Mbit/s. `hence verify` took over 60 s before, and 6.3 s after. The whole run was not repeated.

**Tests.** `former_members_with_whole_copies_take_the_places_of_newcomers_that_are_still_copying` and `a_backup_that_returns_during_its_successors_copy_is_taken_back_unless_it_is_drained_or_full`.

**Cost.** During a long copy the leader sends every other ledger node ten small messages a second. A node that keeps failing and returning is taken back [a few times](flapping-member-is-taken-back-for-ever.md), and each failure pauses writes, in one run for 0.54 s at most.
The members may be in two zones until a later move. No message or format changed.

**An independent check** made 60 scripted runs under writes, with 4 to 9 nodes. Former members returned after a power cut, from an old image, emptied, with rotten files, drained, removed, or in the leader's zone.
No receipt was lost, no drained or removed node came back, and the copies agreed in the end. Forked copies and shared machines were checked only by reading. It found the loop above.
