# One old disk outvoted two logs that only failed to read

**How it showed.** An independent check killed every node under load. One member of a ledger came back on a disk that was four seconds old, and the other two could not read their logs for eight seconds.
No store had folded past the old disk. The ledger went on by itself, with no operator: about 140 of 513 acknowledged writes were gone, sessions read counters that had gone back, and retries ran again.

**Cause.** After a restart of all, the longest of the three logs goes on. A member that could not read its log answered as an emptied one does, and so counted as one of the three.

**Fix** (rule 540). Such a member says so, and is waited for like one that is away.

**A wrong first fix** went on if the other two had their own disks, to spare an operator. Two old disks then outvoted the third, and the ledger forked on real processes.
Only two disks had been lost, so that broke the promise.

**Cost.** A lasting bad sector at the very end of a member's log, when all three have restarted, now needs `hence ledger recover` or `--recover-after-s`.
`bad_sectors_are_mended_by_a_scrub…` had required the ledger to go on unasked, and now has that setting for its restart.

**Tests.** `logs_that_fail_to_read_are_not_outvoted_by_one_old_disk`, which fails without the fix, and `nor_is_one_outvoted_by_two_old_disks`.
