# A hung volume stopped every later backup

**Found by** an independent reading of the documents.

**How it showed.** After `hence backup stop --force`, a `start` in another folder never ended.

**Cause.** Each controller had one writer's thread, and all of them were blocked in the old volume.

**Fix.** When the backup moves, the watcher starts a new writer and scrub. The old ones end if they ever return. Helpers stay blocked, and the writer does their work, as for any that is silent.

**Test.** `a_backup_goes_to_a_new_folder_though_its_old_one_hangs_for_good`.

**Cost.** Two threads stay on each controller for each volume that hangs.
