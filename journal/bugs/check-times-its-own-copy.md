# The check timed the nodes as they waited for its own copy

**How it showed.** An independent test's whole `hence-check run --seed 1110550` broke convergence and progress, at the end of
"fill all disks". `hence verify` passed after 15.7 s of the 10 allowed, and two reads waited just over 15 s. No write was lost.
Earlier whole runs had their disks in memory, and this one shared a real disk with other work.

**The cause.** To end that fault, the check killed all six storage nodes and copied their folders, 4.5 GB, from memory to the real disk,
without a sync. A node that starts syncs its ledgers' files and reads them back (rule 74), so each had to write out the copy while it was timed.
The same run shows what the system itself takes, on the same disk and with about as much data:

| Restart of all storage nodes | Until every ledger had a leader |
|---|--:|
| After a loss of power, 56 s earlier | 3.7 s |
| On the disks in memory | 1.2 s |
| On the fresh copies | 12.6 s |
| With everything else, at the end of the run | 2.0 s |

On a quiet disk, three nodes with 1.2 GB each served after 2.2 to 2.9 s as they were, 4.2 s on fresh copies, and 2.7 s on copies that had been synced.
The 12.6 s were not repeated, so how much the disk's other users added is not known.

**The fix** is in the check. The real disk keeps a node's files while it runs on the small one, and only those that it has changed
are copied back. They are still not synced. The same nodes are killed at the same points, and start on the same bytes, which they read from the
real disk. The time of the copy still counts, and no limit, load or seed has changed.

**The test.** `a_mirror_has_every_change_and_rewrites_nothing_else`. Both faults that fill disks passed twice afterwards, in a run of their own and so with little data.

**Not changed.** A ledger still reads all its tables before it votes, as that is how it finds damaged ones. A restart therefore grows
with the receipts, which [the guide](../../docs/operate/day-to-day.md) now says. A disk that is slow enough will miss the check's limits.
