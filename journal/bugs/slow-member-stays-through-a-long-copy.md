# A slow member held up writes for as long as its successor copied

**Found by** [the runs with slow machines](../runs/slow-machines.md#with-an-hours-receipts), in simulation.

**How it showed.** With an hour's receipts at 10,000 writes a second, a member that was stopped 80% of the time stayed for 16 s. Every write waited for it.

**Cause.** A planned move waited for the newcomer's whole copy, however long that was. That rule had mended [ledgers that moved again and again](ledger-moves-delay-convergence.md) on erratic disks, with two whole copies each time.

**Fix.** The member is left before the copy is done if all of these hold: the three members are whole, the copy has over 128 pieces, the newcomer is not slow itself, and since the newcomer was chosen
the slowest member has kept commits waiting for 0.5 s in all beyond the next slowest. Short copies and members that are only a little slow are treated as before.

**Why it is safe.** The move is the usual handover, which a full disk already makes without a copy. The newcomer syncs every batch before it is proposed, so new entries are on three disks.
Older ones are on the two members that stay, and on the node that was left, which drops its copy only when the leader says that all three members are whole. No second such move begins before then.

| Tables | Before, at worst | Now: leader, first and second backup |
|--:|--:|--:|
| 80 | 3.0 s | 2.8, 2.1 and 2.1 s |
| 700 | 6.6 s | 2.2 s each |
| 2,400 | 16.3 s | 2.2 s each |

**What failed.** Counting each commit's time beyond 20 ms missed a slow leader, which is seldom stopped in mid-commit. It also moved ledgers early when all links were slow, and two tests of moves failed.
Using the times that find a member slow failed one of those tests, as they allow for each member's distance as it was first measured. So the delay is the plain difference between the two slowest.

**Tests.** `a_slow_member_is_left_before_an_hours_receipts_are_copied`. `a_slow_member_that_is_left_early_keeps_the_third_copy…` destroys the other two disks during the copy.

**Cost.** `hence verify` counts two whole copies until the copy ends, as after a failover: about 10 s at that size. If the leader was the slow one, a node that leads another ledger may lead this one meanwhile.
