# An export that outlasted a store skipped a live field

**Found by** an independent test of the stores.

**How it showed.** A store was killed 46 s into an export. Another replica went on, the command exited 0, and one field of a map was not in the files.

**The cause.** A scan went on by skipping as many rows of the current id as it had had. The other replica had [purged an expired key's tombstone](purged-under-a-long-request.md) under the same id, so a live row was skipped. `hence each`, `hence delete` and index builds use the same scan.

**The fix.** A scan remembers its last row, and goes on after that. The purge was mended as well, but this does not rest on it, as a replica may run the last release.

**Tests.** `a_replica_that_has_purged_a_key_goes_on_after_the_same_row`.

**What it cost.** The command copies each row's key. That was not measured.
