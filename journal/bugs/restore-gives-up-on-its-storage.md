# Small troubles of the storage stopped a restore

**Who found it.** An independent test of the backup.

**How it showed.** One hung GET or a few seconds of 503 ended it. So did a `desktop.ini` in `head/`. At 1.3 s a request, opening a running backup never ended.

**The cause.** A read had one timeout and four quick retries. The last name in `head/` was taken for a head, and was listed again for as long as it had been replaced before it could be read.

**The fix.** Commands try a read again for a minute. Only names of a head's form count. The name now has all that the head adds, so one that has gone need not be read, and a reader follows the catalog only as far as it went when it was listed.

**The test.** `a_restore_waits_for_a_busy_server` and `stray_files_and_a_head_that_goes…`.

**The cost.** Heads' names have a third number. Opening a backup takes two more listings.
