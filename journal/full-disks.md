# Full disks

## The problem

An independent check destroyed one store of six, on machines with 14 GB on each 24 GB disk. Repair sent all its ranges to the
other store of its zone, which filled and exited; then the next store did, while an empty replacement and a spare stood idle.
Restarting killed them all again. There were four causes:

- Placement knew nothing of free space. It counted ranges, and a setting of 256 GB that nobody had changed.
- Spares were considered only when no range was moving, so never during a repair.
- ENOSPC was an I/O error like any other, and a node ended on it.
- Nothing ever refused a write. A store that cannot fold stops all trimming, so the ledgers' logs then fill the other disks.

The simulation could not have found it: its disks were endless.

## What was decided

**Capacity is what a store's files could grow to**: their size plus the file system's free bytes, less a reserve for the ledger.
The share that is used counts live rows and unfolded records. The file system's own percentage would call a developer's 95% full
laptop full though it has 50 GB free, and would jump with every compaction. This share does not move while a compaction runs.

**Rows stop at 75%.** Compaction and pinned tables took 4 to 9 GB beside 14, which is 22% to 39% of the total. Allowing for the worst
would waste too much, so a compaction that does not fit is put off and its output removed. Copies stop at 70%, so that a repair never
causes refusals, and count from when they are planned.

**One full store refuses nothing.** We considered refusing whenever any store is full, which is simpler. But then a log file that
fills one machine stops all writes, though the loss of that machine would not. So writes are refused only when the store's ranges have
nowhere to go, or a range has no replica left with room.

**The ledger's leader refuses**, after it has looked for a receipt. A gateway could refuse sooner, but would hide the outcome of a
mutation that was already saved, and cannot tell a delete from a put. The status is 507: the contract's "send it again with the same key".

**Deletes are admitted by their ops**, with counters beside them, since an app that deletes a post also lowers a count. A flag on the
mutation was the alternative; it would have to be deployed before it was needed, and could lie.

**A ledger keeps a ballast.** Reads need ledgers to keep closing time, which is a write every 100 ms, so a ledger must be able to write
on a disk that something else has filled. The ballast is given up 256 KiB at a time, or the other writer would take it all. When it is
gone the commit waits. We first planned to have the role restart in place; waiting needs no new state, since a frozen member is
already a case that the protocol handles, and it keeps the process's identity, which recovery relies on.

**A store drops the write and goes on.** Waiting in the commit would not do here: the same thread has to sweep out the ranges that
leave. A failed fold also swaps the newest generation's tables for the current ones, or it would pin, for ever, the very tables whose
removal makes room.

## What we got wrong

- Both new tests first assumed that a disk which has been filled stays full. It does not: trimming and compaction free megabytes
  within seconds, and the cluster rightly used them. The filler now takes whatever is freed.
- A compaction that had not fitted was tried again after every fold, and each time took all the free space for a moment. It now
  waits until a quarter more is free.
- A ledger on a full disk moved to any node that had its reserve free, and filled that with a copy of its log. A node now declines
  a log that it has no room for.
- Writes were first refused as soon as two replicas of a range were full, and a store that could not fold shed only a third of its
  ranges at a time. With hundreds of ranges, two full machines then stopped writes for over 10 s, though two dead ones would not have.
  One of 24,000 seeds found it.
- A store that could not fold stopped following at a quarter of its memory, like one whose folds are merely slow. Another of those seeds
  had three replicas at that point when the disks filled, and reads stopped. It may now use all of its memory.
- The log library reports a failed write by printing to standard error, which panics if that is the same full file.
- The node rewrote `owner.json` at every start, so it could not start on a full disk even before a role had run.

## What is left

A store that cannot fold stops following once its unfolded records take all its memory. If all three replicas of a range reach
that before writes are refused, the range cannot be read at new snapshots until there is room. With the default memory that takes
768 MB more than a store ever holds while it can fold, and the ledgers refuse within a second.
