# Three independent tests of 424dc34a

Three testers who had not written the code each had the release build, three cores and under an hour. They found sixteen bugs, nearly all by reading the code and then trying it. Their records under faults showed nothing. Each find has a file in [`bugs/`](../bugs), or is in the [known issues](../../docs/known-issues.md).

| Part | Finds | What passed |
|---|---|---|
| A record of clients' requests | A guard did not hold if one call only read. A timer ran under both its names. A moved app's renamed jobs never ran. Sweeps made a very large call too large to send | Six rounds on up to eleven machines: 1,100 s of load, about 130 faults, and over 2.4 million checks. 8,825 values that were deleted in 18 ways had all left the files. A planted error was caught |
| Streams and indexes | A stream lost deletions to an index of its name. lodash, or a subclass of `Map`, broke an index. A full cluster could not close an index, in two forms. Deleting one lost id closed every index. A build needed variables that the manual lacks. A restarted reader used up the app's keys | 120,781 writes, 125 faults, 15 restores and 5,807 pages that were compared with a scan. Each import sends every record again, which can hide an earlier miss |
| Operators' commands, and buckets | `hence each` missed a retried job. `hence state` showed data as empty. A slow `backup start` replaced another backup. Two imports at once refused both inputs | 26 chains of commands that were often killed, 12 of them begun on 6e8331e6. 223 exports under 479 faults of a bucket and 32 of nodes. 12 restores in parts |

Not checked: a rolling upgrade between two builds, React, Kubernetes, autoscaling, certificates, HTTP/2, buckets over HTTPS, and keys or secrets beside other commands.

## Two failures that had never been traced

- **[The missing order](../bugs/one-seeded-order-was-missing.md) did not repeat** in 28,200 orders and 9,588 counts, beside a cluster under faults on the same cores. Seeded generators are now refused, so the ids came from the client or `ctx.uuid()`.
- **The storage node that ended with no word did not repeat** in 11 runs of its fault, of which eight were cut off before their verdict. Nor did it in 8,041 pauses under 139,000 calls. By reading, only a signal, the kernel or an unexpected error of `io_getevents` ends one in silence. That error is now logged, and `hence-check` reports how a node has ended.

## Leads that nobody has tried

- A command takes the newest map of the controllers that answer within 50 ms of the first. If only a stale one is near, an export might miss a new family.
- `await_barrier` waits for whatever frontier it is given, which is zero just after the controllers restart.
- A restore remembers that a store had a span even if that store is then wiped, and so may end with under three copies.
- A deploy that announces a feed's `keep` and then fails may leave a declaration that was never live.
- A storage machine may join between the autoscaler's check and its release. It would hold one copy at most.
- The shipped HAProxy dates the keys that it makes by its own clock.
- An import checks neither the functions nor the origins of failed jobs, and a rollback does not check for a timer under two names.
- An app with 4,096 retirable sets is refused, as is one with an index and 4,096 families of its own. Each was seen once.
