# Tests could remove a backup's leftover

**Found by** the test suite on a crowded host: `hence backup verify` called a backup whole, though a file of rows had been removed.

**Cause.** The backup was whole, as it gave the cluster's keys and digest. A writer or a helper that is given up may leave files that no commit names, and two tests picked their file from a listing of the folder.

**Fix.** They pick one that the head leads to.

**Test.** `verify_finds_a_missing_file_and_sound_files_with_the_wrong_rows` and `a_backup_that_is_damaged_or_incomplete_is_refused_by_name_and_nothing_is_founded`.

**Cost.** None is known.
