# A read error that passed cost a ledger its disks' ids

**How it showed.** An independent check restarted three storage nodes under load, while reads of `label` and of each `N.epoch` failed for four seconds. No byte had changed, and every log was read.
Yet `hence ledger recover` said for good that no member's disk was left, and that the ledger was lost.

**Cause.** [Logs and receipts are read again](../reading-a-ledger-again.md), but these two files are not: each is written afresh from the other. The tests failed one kind of file at a time.
With both unread, the node set them aside and drew a new id.

**Fix.** Such a node stops before it changes anything, as it does when a file does not open. To go on under a provisional id, as for a log's end, would have meant holding back
every write of both files. That is more code than two bad sectors on one disk deserve. Files that read and are wrong still give a new id at once.

**Test.** `members_that_can_read_no_copy_of_their_ids_stop_and_lose_nothing`, which fails without the fix.
