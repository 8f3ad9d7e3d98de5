# A restore had a deploy from after its date

**How it showed.** An independent check took a backup's folder away, made a key and a deploy 7 s later, and put the folder back. A restore to 3 s before those took the new key.

**The cause.** A writer drops its session at any failure, and the maps that it had noted went with it. The next session saved the current map for all the time since the last
commit. The simulation checks only that a cut's code is no older than its data.

**The fix.** Each writer, at work or standing by, keeps the last 32 changes that the backup lacks, and a new session saves them.

Those are in memory, so a restart loses them, and a writer that hangs on its storage hears of them late. Each saved map therefore has the date at which it was heard of. A date between
two commits is refused if its map was heard of over 2 s later.

**The tests.** `a_date_at_which_the_folder_was_away…` and `a_date_that_may_be_before_a_deploy…`, from end to end.
