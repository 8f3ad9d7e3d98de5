# The promises that 424dc34a had narrowed

An independent reading found 47 promises of which 424dc34a's manual gave less than 6e8331e6's. We held each against the present manual, the changelog and the bugs' files. The verdicts come from reading.
The manual had already lost the caveat of each bug that is fixed. A promise can be in two lists.

## Restored

- A slow call is not counted in a rate limit's next window, and a renewal that gets 200 before the date keeps the value.
- A call that the old code had begun runs again under a guard that a deploy adds.
- A route's retry gets its first response even if its path has been removed.
- An index that is being built is no longer a call's 422, and an import from files closes only its own families' indexes.
- A resume with the wrong input does not spoil an import.
- A slow member does not hold up a busy ledger while another copies its receipts.
- A zone's return had no call refused, with 600 nodes. That has not been run with 3,000.
- Any earlier release may be upgraded straight to this one.

## What a fix or a speed-up costs

| To fix this | The manual now says |
|---|---|
| Deleted data stayed on disks | Damaged and kept files are erased after six hours or a day |
| Old or empty disks passed for the latest | More restarts wait for an operator. `hence found`, `--machine` and a release's first start are believed. An earlier release's token from just before a restart is refused |
| A wrong date expired keys | A cluster that has rebooted without NTP waits for `hence clock accept` |
| Expired data came back | A late write may get 200 and expire with the old value |
| Ids repeated | A call that changes the top level gets 422, which an upgrade can only warn of, and a rollback may give `503 broken_code`. `ObjectId`s of one second are in no order |
| A backup confirmed guesses | After a restore, a key that is no random UUID gets 410 |
| Secrets reached logs | A request that has read one logs only places and types of error |
| A withdrawn signing key was trusted for a day | Calls with a JWT get 503 once the issuer has failed for ten minutes |
| A gateway's clocks missed a pause | Each call waits for other machines to confirm the lease |
| An earlier release's named import may have lost keys | Repeating its `--name` fails |
| Stalls and reboots set off needless moves | A large store's repair may wait five minutes, a dead member is replaced later while all machines stall, a stuck cache gets longer, and only a tenth of the serving machines are left for being slow |
| Merges took CPU from requests, and caches filled a relay's memory | A step of a merge may wait 16 s, and a cache may drop keys or start empty |
| An executor had too many connections | On over 64 machines an affinity maps to one of a group |

Others came with a feature, and stand for no bug. Routes are open by default, an app's key reads its streams, a quoted idempotency key is the same as a bare one, and a retirable family's `clear` only gives dates.
Names that begin with `$index` are reserved, and what only V8 offers is missing. Murmurline limits an account to 8,000 famous follows, and erases an imported account only once its migration has run.

## Open bugs

These narrowings stand in for a fix. Each is a [known issue](../docs/known-issues.md).

- Ids from a counter in a package can repeat.
- A sound token is refused if it is 1,024 restarts old. With over six ledgers, so is one that wrote on while a ledger was down, or that is about 70 restarts old.
- A hash that looks like a UUIDv7 is refused, and an expired key can get 503 in place of 410.
- A call whose keys keep expiring gets 504.
- A deploy can end a running call.
- A call that reads an index gets 503 while an import, or a build of over 5 s, keeps that index closed.
- With over 128 gateways, the controllers' first stall ends every lease.
- In an overload some calls wait for over 15 s.
- `hence verify` can take 20 s after reads have failed on busy cores.
- A forgotten cold start can stop a sound cluster.
- Stores and gateways pass their budgets of traffic in a large fleet.
- The engine differs from Node in sloppy mode, and in the order of traps.
