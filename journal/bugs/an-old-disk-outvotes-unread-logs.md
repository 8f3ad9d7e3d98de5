# One old disk outvoted two logs that only failed to read

**How it showed.** An independent check killed every node under load. One member of a ledger came back on a disk that was four seconds old, and the other two could not read their logs for eight seconds.
No store had folded past the old disk. The ledger went on by itself, with no operator: about 140 of 513 acknowledged writes were gone, sessions read counters that had gone back, and retries ran again.

**Cause.** After a restart of all, the longest of the three logs goes on. A member that could not read its log answered as an emptied one does, and so counted as one of the three.

**Fix** (rule 540). Such a member says so, and is waited for like one that is away, unless the other two have their own disks. To wait always would make one bad sector need an operator after every
loss of power. So two old disks still outvote a third that fails to read, which takes all three disks to be wrong at once.

**Cost.** Two members with bad sectors at the ends of their logs, or one such and an emptied one, now need `hence ledger recover` if all three have restarted.

**Test.** `logs_that_fail_to_read_are_not_outvoted_by_one_old_disk`, which fails without the fix.
