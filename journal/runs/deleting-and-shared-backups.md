# An independent check of deleting, shared backups and restores in parts

It read the code of backups to S3, the shared writer, `restore --part`, `hence export`, `hence delete` and `hence upgrade`, and tried the likeliest faults on two cores of a crowded host.

## Found and fixed

Each showed once a deleted family was declared again. Each test failed with its fix taken out.

| The bug | The fix | Test |
|---|---|---|
| A request that was held up through the deletion was saved, with whatever it had read there. The command only slept for a request's limit | The map keeps when each deletion had cleared its keys. Ledgers refuse writes and new expiries on an earlier view, and the command waits until their members have heard | `rule_880…`, on simulated ledgers, through a failover |
| A cut's map may be ahead of it. A restore to just before the last clear had the deletion finished, and kept keys that nothing listed | It is unfinished there. If that map also declares the family or app again, the restore is refused, and asks for another date | `rule_881…`, on real processes. That refusal has no test |
| An old expiry wiped an acknowledged write to the new family | The command removes the family's expiries | `rule_882…`, on real processes |

The map now keeps an entry for each name of an app or family that has ever been deleted. To date the later map from the deletion's end was not built: a deploy that no writer had heard of would then be missing from the cuts before it.

## Tried, with nothing found

| What | Result |
|---|---|
| `hence-sim --replay 2119 --focus jobs` | Fails before a0a5723f, with a frame of 40,988 bytes, and passes with it |
| A member is sent receipts that have expired | `a_member_stays_whole…` fails without 2146a92a. Seed 33 no longer does |
| Under checked load: two additions of ledgers, an import, a window of 4 s and three killed storage nodes. Then a restore in two parts, with both commands and two nodes killed | Every acknowledged write is there, and each retry gets its first result |
| An app's successor, with `send`, a live query, an expiry and the old app's token | It sees nothing of the old app |
| A restart, a move and two clones, for rule 832; an export under writes as stores die; the stored folders and backups | The existing tests pass |
| The changes to fault tests in 04adffd4, 9022b8c4 and 416a4cac | As strict as before. They add faults and checks, and `ftp://` takes the place of `s3://` as a name that is refused |

## Runs that failed

| Run | Cause |
|---|---|
| The first form of the test of additions and deaths | It never started the nodes that it killed, so two of four were left |
| The first form of the test of `send` | It expected `[]` for one id's empty feed, where the query gives `[[]]` |
| The first form of `rule_881…` passed, and showed nothing | Its map was not ahead of its cut. It now freezes the backup's writers |
| The first build did not link | It did once the compiler's incremental files were removed |

## Not tried

S3 and `hence upgrade` were only read. No real executor was held up through a deletion.
