# A repeated `link` made the writer delete its committed log

**Who found it.** An independent test of the backup.

**How it showed.** On an emulated NFS mount, one `link` succeeded and reported `EEXIST`. Nothing warned, and the restore failed.

**The cause.** The writer took the error for a lost race, and removed what its commit named.

**The fix.** As in a bucket, what is there decides. Reading nearby found two more: a folder's name was never synced if its maker had died, and a head that could not be read passed for a missing one, which could hide a lost commit. Each process now syncs the names that it uses, and a read error ends the session.

**The test.** `a_name_is_taken_only_if_it_has_other_bytes`. The sync has none.

**The cost.** A few syncs for each session and each hour.
