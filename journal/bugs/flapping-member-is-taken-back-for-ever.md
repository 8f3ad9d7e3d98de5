# A member that kept failing was taken back for ever

**How it showed.** In a scripted check of [rule 234](newcomers-copy-though-members-are-back.md), a backup was down for one second in every 28, and a copy took half a minute. On six nodes the ledger went through 19 epochs in four minutes, with no end in sight, against 2 without that rule. No write was lost.

**Cause.** The former member took the newcomer's place before that had finished its copy. The newcomer then fell behind, or dropped what it had, so it was no nearer after the next failure.

**Fix.** The wait after a failover doubles each time that it has replaced the node which the last move brought in (rule 235). So the newcomer gets its time in the end. Any other failover resets the wait, and a leader that lacks receipts does not wait (rule 192). The same run now ends at epoch 8.

**Test.** `a_member_that_fails_each_time_it_is_taken_back_is_replaced_in_the_end`.

**Cost.** After a node's second failure in a row it is taken back after 4 s and not 2, then 8, and so on. Copies agree that much later, but no later than the newcomer's is finished. No message or format changed.

A node that is alone in the third zone is still moved in each time, as before rule 234. That move waits for three whole copies, and is made for the zone's sake.
