# Backups in buckets

**The problem.** A backup went only to a folder, so many machines needed a shared volume. The storage's four calls were already those of an object store. But the writer made them one
at a time, two for each ledger and second, and a restore read in the same way. At 30 ms a call, 16 ledgers would not have kept up, and a day's log would have taken hours to read (calculated).

| Choice | The alternative, which was not built | Why |
|---|---|---|
| A call may be begun, and waited for later | An asynchronous writer | The writer and its one path for failures stay as they are. It waits for its uploads just before a commit (rule 831), and readers stay some objects ahead |
| Keys in the map | Keys in each controller's environment | `hence up` and a new controller need nothing more, and one command changes them |
| Keys given outright | `object_store`'s chain of providers | That ends at a metadata address, which nobody has asked for |
| `start` tests `If-None-Match` | Trusting the server | Older servers ignore the header, and two writers would then make two histories in silence |

**A retried put looks like a lost race.** If a commit's answer is lost, the library sends it again, and is told that the name is taken. A writer that has lost a race removes all that
its commit names, so this would have destroyed a commit that counted. We saw that beforehand, and had it read the object back on that one error. The test then showed that a server may
hang up on a put which it is going to refuse, and the backup stood still. Now whatever is there decides, after any error.

**Errors are cut down** to the status and S3's code. Amazon's answers repeat the key's id, and the library's texts have the time taken, so that each failure would have been logged as a new one.
Its own log of retries is off for the same reason.

The feature `aws` builds aws-lc, and `aws-core` alone does not compile in 0.14.3. `aws-base` with `ring` does. It brings MD5, for checksums of bulk deletes, which Hence does not use.
