# Reading a ledger's files again

**Problem.** A ledger took a failed read for damage, and acted on it in three ways that could not be undone. It renamed the file. If the file had the log's end, it
gave the disk a new id. And on entering the next epoch it wrote a batch that cut the log where reading had stopped. When all three members met such errors, the ledger
waited for an operator, whose command gave up writes that were on three disks. [An earlier fix](bugs/ledger-read-errors-that-pass.md) added retries, and a procedure
by hand that two independent checks each broke.

**Options.**

| Option | Verdict |
|---|---|
| Take back every `.damaged` file at a start | Tried before. It revives copies that the ledger has gone on without |
| Do not start until every file reads | One bad sector would keep a node down, though two others have its data. Not built |
| Try the files all the time, on the chores' thread | The bytes must be read again on the serving thread to be used, and nearly always another node has them first. Not built |
| Put off each of the three steps until the data has come from elsewhere | Chosen |

**What was built.**

- A damaged file keeps its name until its node is at work with a whole copy, or drops its copy. So `.damaged` still means "never read this", and no format changed.
- A log whose end fails to read has a new id in memory only, and nothing is written to it. Loading it again gives back the old id. Bytes that read and are wrong still change the id at once.
- Other files fill gaps as a peer would. They are read again only when a peer asks for what this node lacks, which happens just when no running node has it. A try is followed by a
  pause of 2 s, or ten times its length, since a failing read holds up all the node's ledgers.
- The label had the only copy of the disk's id. Each ledger's epoch file now has a second.
- An end is doubted only if the frame that would begin there touches a bad block.

**What went wrong on the way.**

- To write nothing, the first version cut such a log back to what it knew to be saved on entering any epoch. But an epoch may name that disk, and count on its unsaved entries.
  The next epoch then ended before an acknowledged write. `whichever_frame_rots_a_restart_revives_nothing_that_was_cut` caught it. An epoch that names the new id now makes it final.
- The new seeded test found an older bug at its second seed: a segment with an unread end and no watermark got none, and the node stopped when it came to remove that.
- After other changes, seed 48 of the simulation left a ledger short of one batch for good. That was the last of a *sound* segment, and only the next, which failed, said that it was saved.
  Such segments are now read again too, and are not trimmed meanwhile.
- A table of receipts that is made while an older one cannot be read may overlap it. A start that read both would have deleted the newer, with receipts that only it had. Found by reading.

**Tests.** `read_errors_that_come_and_go_on_every_disk_lose_nothing` has 400 seeds, and passed 6,000. The simulation's `--focus ledger-reads` passed 300 seeds, and without rule 540 it fails at seed 8.
`logs_that_no_member_can_read_at_its_start_are_read_again_unasked` has real processes.
