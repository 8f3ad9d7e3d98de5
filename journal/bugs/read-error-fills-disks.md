# A second of read errors filled the disks

**How it showed.** Three stores were 57% full of large values, and their reads failed for a second. Each then filled its disk, and 14% of
the keys stayed unreadable.

**Cause.** The reread wrote every blob to a new file, while all the old files of blobs were kept until the last span was back.

**Fix.** It checks each blob and keeps its pointer. Blobs still count towards the size of a step.

**A first try** kept the pointers to replayed values too, which lie in an export's scratch files. Those are now written out.
`long_read_errors_on_every_store_with_restarts_and_an_import_lose_nothing` caught that.

**Test.** `read_errors_on_every_store_need_no_room_for_a_second_copy`, on disks that are 70% full.

**Cost.** None measured. The sound values of a file that had a bad one stay there until garbage is collected.

**Found by** the independent reviews of b050f8b.
