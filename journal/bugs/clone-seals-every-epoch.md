# A running clone of a member caused failovers without end

**Found by** an independent test of old images.

**Cause.** A clone looks like a member that has restarted, so it had every epoch sealed that named its original.

**Fix.** A member that is at work ignores a seal from a process which the epoch does not name, and which is not sure of the log. If the named process has gone, its connections or its silence show that.

**Test.** `a_running_clone_of_a_member_causes_no_failover`. It has one ledger, and was not repeated on real processes.

**What failed.** `rules_510_and_511_one_machine…` took a late answer to an earlier write for that of its last, as the stale leader now resigns only at the healing. Its client now drops such answers.

**Cost.** A member that restarts without breaking its connections is noticed only by the usual timeout.
