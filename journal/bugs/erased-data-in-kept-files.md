# Erased data outlasts its purge in three places

**Open.** Found by an independent reading of the documents.

**`kept` and `.damaged` files.** They are kept because they could not be read, and may be the last copy of confirmed writes. What cannot be read cannot be filtered, so the only purge is to remove the whole file. A timer would then destroy what an operator may be trying to get back, and losing such data ranks above this leak. So the operator removes them. See `known_issue_erased_data_stays_in_the_files…`.

**A job's arguments.** They are live data: the job must still run with them, or be retried. Nothing tells the platform that they are a copy of a key that has been erased. They are purged once the job has run or been discarded.

**A key that is larger than its store's free space.** A run has one table for each place, and a file is freed only as a whole, so its rewrite needs room for both. A fix needs slices that end within an id, which changes the manifest and every read. Dropping the key and copying it from a peer would leave two copies meanwhile. Neither was built. See `known_issue_a_key_that_is_too_large_to_rewrite…`.
