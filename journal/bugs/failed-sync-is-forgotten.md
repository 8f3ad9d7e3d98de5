# A failed sync was forgotten at a restart

**How it showed.** A member's sync failed, so it stopped. Started again, it found the batch in the kernel's cache, and said that it had it. The write got its 200 on two
disks, and was lost with those.

**Cause.** Linux keeps a page that it failed to write, marked clean. The sync with which a node starts wrote nothing for it, and the load read it from the cache.

**Fix.** After that sync the node drops each file's cached pages, and so loads what the disk holds (rule 74). The batch then reads as a torn end, and is sent again.

Stores and the embedded registry do not have the fault. They write each file once, and give it its place only after its own sync has succeeded; none is taken up again after a failure.

**Test.** `a_write_whose_sync_failed_is_on_three_disks_before_its_200`, in which a preloaded library plays the kernel. It has not been tried on a real device.

**Cost.** A ledger node that restarts without a reboot now reads its files from the disk. Not measured.

An independent check read the stores and the embedded registry again. Both sync their folder before they act on a name that the last process may not have synced.

**Found by** the independent reviews of b050f8b.
