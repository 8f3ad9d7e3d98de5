# `hence verify` failed, or took minutes, when every disk was slow

**How it showed.** On an overloaded host with one disk, it passed up to 53 s after a fault, and three times not at all ([(d)](../runs/promises-after-the-fixes.md)).
Slowing every sync to 300 ms does the same with no fault.

**Causes.** A ledger node syncs on its only thread, so its turns are then a second long.

- The ledgers [kept failing over](failovers-feed-each-other.md).
- An audit needed all three members to describe themselves within the same 250 ms. Their answers now add up over its tries.
- A member read one piece of one ledger in a turn, so each megabyte cost several syncs. It now reads one more for each 20 ms that its quickest sync takes.
- A member that was late with a heartbeat was called down, and failed the command though it then answered the audit. That line is now given only if the audit fails too.

**Tests.** `an_audit_passes_though_members_answer_at_different_times` and `an_audit_does_not_wait_for_a_sync_between_every_two_pieces`. An independent check gave the last cause one:
`a_member_that_the_controllers_do_not_hear_is_a_problem_only_if_the_audit_fails`. The simulation lost nothing with that line: it passes no roles, and never used it.

**Cost.** Commits on slow disks take up to a quarter longer during a `verify`, by estimate.

**What is left.** A member that says nothing for 3 s still fails it. A write takes at least as long as the syncs ahead of it, and `verify` longer as the ledgers grow.
A node with four ledgers and syncs of 1.5 s answers once in 6 s, which a command that waits 3 s cannot tell from a frozen one. Waiting longer would not bring it within 10 s, as an audit needs several turns.
Letting a turn add up several ledgers, and scrubbing two at once, left the simulated audit at 12 s with syncs of 300 ms. Only commits on a thread of their own would change that, which was not tried.
`known_issue_an_audit_is_late_if_every_sync_is_slow` shows it.

**An independent check** has since [seen 10.5 s](../runs/promises-seventh-check.md), once, after a restart of all storage with over 500 MB of ledgers a node, on a crowded host. Its first try began
while the stores were down, and a ledger failed over during the second, for a reason that was not found. No fix was tried.
