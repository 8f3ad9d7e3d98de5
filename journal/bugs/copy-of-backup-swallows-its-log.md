# A storage node wrote the log into a copy of the backup

**Who found it.** An independent test of the backup.

**How it showed.** A node had an `rsync` copy at the backup's path. The status said that the backup was up to date, and the restore failed.

**The cause.** The copy has the label, and the writer committed helpers' objects unseen.

**The fix.** The writer looks for a helper's objects in its own storage, and does the task itself if any is not there. It looks for all again before a commit, in case its own volume has been swapped.

**The test.** `a_copy_of_the_backup_on_storage_nodes_gets_none_of_its_log`.

**The cost.** Two more small requests for each object. The copy still gets a stray object every 10 s.
