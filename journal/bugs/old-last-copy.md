# A last copy that was a moment old counted as whole

**Ended** by [asking an operator](../disks-without-guessing.md), which deleted the signs of a copy that are described here.

**Found by** a reading of [the rules for recoveries](../ledgers-without-holes.md).

**How it showed.** A member's disk was copied, one more write got a 200, and all three members were killed. Two came back empty, and one on the copy. The ledger went on without the write, though the controllers had run throughout.

**Cause.** Witnesses were asked only for their frontier. A sound disk's reservation is up to 0.4 s ahead of that.

**Fix** (rule 542). Leaders give the time of their last saved entry to the controllers before they send its verdicts, and to all followers with each tick. Stores report it, and controllers tell the ledger nodes.
Members that have all restarted refuse to go on from logs that end before it, even for an operator. A store or relay that is heard only afterwards drops what it has in memory, so that replicas do not differ.

At first the controllers heard through the sender thread, in the same turn as the verdicts. The test failed once in four runs, presumably as the leader was killed before that thread had run.

An independent check cut all storage off from the controllers first, and the old copy passed. So gateways now report the writes that they have answered, whenever the controllers' frontier stands still
(`controllers_that_do_not_hear_a_ledger_are_told_of_its_writes…`).

**With no witness.** The argument below took a copy to be the same as its original. That is true only of an image of a whole file system. No copy keeps the date of change of `origin`, a file that is never written, and a segment that `rsync -a` puts back alone has been
changed since the date of its last write. A member notes either sign on its disk, until an epoch names its process. If a member's disk is lost and all that are left are such copies, the ledger waits for another disk, or for the operator, who
knows when the copy was made. A member's own disk still goes on unaided, as do three copies, which is a cluster that has moved.
The first try went by the folder's inode and date of birth, and an independent test got past that with `cp -r` into the same folder. Another did with `rsync -a` after a restart, which changes no old segment, so the label's dates count too.
A third killed the node as it started, after it had written the label and before it had noted the copy. Such a label is now written last (`a_start_that_is_cut_short…`).
Tests: `a_ledger_with_only_copies_left_waits…` and `a_last_disk_goes_on_unaided…`. It costs one command if two disks are lost between a node's move, or a `chown` of its files, and its next epoch.

**What is left, and why it cannot be mended.** Suppose that the disk returns from such an image, or that only the files which differ are put back, without their dates, and that every store and controller has lost its memory too, or was cut off. Compare two runs. In one, the power fails everywhere as the copy is made, and two disks are lost. In the other, a write is saved first,
and the third disk is then put back to the copy. A write is synced on the three members alone before its 200, so every disk is the same in both. The first run is two wiped nodes, which must be whole again unaided. So the second goes on too.

- To wait for an operator whenever one restarted disk is left breaks that promise after a power cut in which two disks fail, which Hence must outlast, for the sake of a third fault, which it need not.
- A mark of a clean stop does not help: the first run has none.
- To sync a fourth disk before each 200 only moves the bound to four faults, and three machines have no fourth.

A store whose disk has folded into those last 0.4 s could tell, if its manifest listed each ledger's last entry. Stores fold a few times a minute, so that would catch few, and was not built.
The clients can tell if the controllers have restarted: their tokens get `lost_history`. `known_issue_an_old_last_copy_that_nobody_has_passed_counts_as_whole` shows what is left.

**Tests.** `a_last_copy_that_lacks_only_the_last_write_does_not_count_as_whole`, and `a_last_copy_is_old_if_anyone_has_heard_of_a_later_entry…`.

**Cost.** A leader sends each controller one more small message for each batch, from the thread that commits. In a simulated fleet of 1,000 machines, a controller went from 7,800 packets a second to 13,800, against a budget of 8,000. Stores' heartbeats and ledger nodes' pulses have a time for each ledger. The CPU time was not measured.
