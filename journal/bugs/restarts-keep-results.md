# Restarts kept receipts, and the results in them, without end

**How it showed.** On a cluster that was restarted more often than a receipt's life, what a mutation had returned was still on every member's disk after five lives.

**Cause.** A table's age was counted from when the process loaded or copied it, as only the monotonic clock may be trusted (rule 23).

**Fix.** A replica notes how far the log is saved, and keeps the ages of up to 32 such notes in `N.ages`. It reads them back at a start, and sends them with the receipts that
others copy. Each is a lower bound by monotonic clocks, so no receipt goes early. Time during which the members are all down still does not count.

**Tests.** `restarts_do_not_begin_a_receipts_life_again` and `copies_do_not_begin_a_receipts_life_again`.

**Cost.** An unsynced write of 800 bytes on each member, every 10 s by default. `Ages` is a new step. The folder's format is as it was.

An independent check read this for a way to make a receipt go early, by a copy, an old disk or an operator's recovery, and found none.

**Found by** the independent reviews of b050f8b.
