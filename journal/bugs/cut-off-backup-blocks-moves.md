# A backup that heard no controller kept its leader from leaving

**How it showed.** An independent check of rule 191 cut one backup off from the controllers, and drained the leader. The ledger did not move for as long as the cut lasted. A leader with a slow or full disk takes the same path.

**Cause.** When a leader leaves, the first backup is to lead. The balancer gave up any move that would make a leader of a node that is cut off, and planned the same move again.

**Fix.** In a change of members, the other backup leads if it can. If both are cut off, the newcomer leads. It then copies the history first, even if the leader's disk is full, since it could judge nothing without it.

**Tests.** `backups_that_hear_no_controller_do_not_keep_a_leader_from_being_drained`, and `a_leader_with_a_full_disk_and_backups_that_hear_no_controller_hands_over_to_a_whole_newcomer`.

**Cost.** None. No message changed.
