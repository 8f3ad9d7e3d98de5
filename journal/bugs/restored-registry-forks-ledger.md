# A restored registry made two old members fork a ledger

**How it showed.** Two of the snapshot's members had died, and the third had moved on and dropped its copy. After the restore the ledger went on from the two
old logs, and the retry of an acknowledged write was saved anew.

**Cause, fix and cost** are those of [the empty log](restored-registry-empties-ledger.md). The third now has the later epoch on its disk.

**Test.** `two_members_that_died_and_one_that_moved_on_do_not_fork_the_log`, in which the nodes that hold the log are still down.

**Found by** the independent reviews of b050f8b.
