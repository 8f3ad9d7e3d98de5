# Overwrites that were still in memory counted as a full disk

**How it showed.** An independent test overwrote 100 keys of 9 KB, 1,500 times a second, on disks of 128 MB. The files never passed 10 MB, yet about half of every app's writes got 507.

**Cause.** Each unfolded record counted at its weight in memory, though a fold writes a key once.

**Fix.** Once the records that have not been counted take a third of the room, a worker folds them all, writes nothing, and adds up the bytes (`replica/forecast`). That is right for every kind, feeds that drop entries and queues too.

Two simpler ways were rejected, by reasoning. To fold early leaves a run each time, and the history keeps those from being merged for 40 s, so a faster load fills the disk with them.
To go by the last fold's ratio lets a change of load bring in more than can ever be folded.

**Test.** `overwrites_that_are_still_in_memory_do_not_fill_a_disk_and_other_writes_do`. The first load now has 90,000 writes of 90,000 answered.

**Cost.** None while a store has room for three times its unfolded records. Nearer to full, up to one thread.
