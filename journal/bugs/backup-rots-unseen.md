# A damaged or hung backup gave no warning

**Who found it.** An independent test of the backup.

**How it showed.** One bit of a log object was changed, and two minutes later the status still called the backup up to date. Nor did it warn of a volume that had hung since the cluster started.

**The cause.** Only commands read old objects back. And a backup of which no writer had reported passed for one that had just begun.

**The fix.** A thread beside the writer at work audits the backup at a gentle pace. What it finds is a warning, and makes `backup stop` fail. The file is not put again. Controllers say how long they have known of a backup, so silence counts after 10 s.

**The test.** `a_file_that_rots_is_warned_of` and `storage_that_hangs_from_the_start_is_warned_of`.

**The cost.** Up to 20 reads and 4 MB a second, during a pass. A terabyte takes three days or more.
