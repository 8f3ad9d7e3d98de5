# Storage that went back to images lost a write in silence

**Found by** the project's own reading, and then repeated by an independent test.

**How it showed.** Images were made of the storage nodes. Four seconds later a write got its 200, and every process was killed just then. The storage came back on the images and the controllers on their own disks. The cluster served with no warning, and without the write.

**Cause.** Controllers noted only each ledger's last entry, some hundredths of a second late, and never synced that note.

**Fix.** They also note the time that each ledger has closed, and sync it five times a second. Disks whose reservation is below that are old, whether or not anything is known to have been written since. [The decision](../what-disks-and-clocks-cannot-show.md) has what is left.

**Test.** `rule_913_old_storage_waits_for_an_operator_though_no_controller_knows_of_a_later_write`.

**Cost.** Each controller syncs a small file five times a second. Old images of an idle cluster's storage now wait for `hence ledger recover` too. An upgraded cluster has the fix once it is finalised.
