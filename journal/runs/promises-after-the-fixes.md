# The promises, checked from outside after the fixes to b050f8b

Someone who wrote none of the fixes recorded what clients sent and got while real processes failed, and judged that against [the list of promises](../promises.md).
Every run is listed, and no failure was run again until it passed. All were release builds with two rooms, on two cores, unless the row says otherwise. The machine and its disk were
shared, at a load average of 50 to 370. **No run on the fixed code lost a write, applied one twice or broke causality.** Several missed limits on time.
The last build that was checked is 6c0843e.

## `hence-check run`

"Small" is `--colocated -- --ledgers 2 --shards 2 --cache-mb 1 --relay-cache-mb 1 --memo-mb 1 --range-mb 1 --store-memory-mb 16 --history-s 35 --purge-after-s 180`.

| Platform | Seed | Faults | Result |
|---|--:|---|---|
| fc93874 | 912408 | `--short`, debug build, four cores | Passed |
| fc93874 | 488817 | The 107 that the check had, in four shares | Three passed. Share 4 **failed** (a) |
| fc93874 | 839748 | The same, small | Shares 1 and 2 **failed** (a), share 3 **failed** (b), share 4 passed |
| fc93874 | 70101 | Four new faults, and imports as all controllers restart | Passed |
| fc93874 | 70102 | Five more, with two shards and 1 MB caches | **Failed** (c). The fault of ledgers' reads did not yet reach them |
| 309d82e | 488817 | Three long outages, with `--history-s 35`, after the fix for (a) | Passed |
| a05737a | 708226 | `--short`, debug build | Passed |
| a05737a | 70105 | Ledgers' reads, large packets, and a pause past `--receipt-life-s 90` | Passed |
| a05737a | 303744 | [The overload](../seniority-for-retries.md), share 1 of 2, on four cores | Passed in 321 s: 599,525 operations, 661,808 refusals with 429, and a longest wait of 7.7 s |
| 822b832 | 70102 | Recovery without a member, four times, after the fix for (c) | Passed |
| 822b832 | 141150 | All 116, small but with three shards, in four shares | Three passed. Share 1 **failed** (d) |
| 822b832 | 890460 | All 116, share 1 of 4 | **Failed** (d) |
| 858d515 | 890460 | Shares 2, 3 and 4 | All **failed** (d). Share 2 was cut short after 13 faults |
| 858d515 | 70106 | Seven faults of ledgers' disks, links and members, twice, after the fix for (b) | Passed. One write waited 1.53 s for a failover, and one 6 s while large packets were dropped |
| 858d515 | 124537 | `--short`, debug build | Passed |
| ad856e7 | 70107 | 13 faults of stores' disks, power and restores | **Failed** (e) |
| ad856e7 | 70108 | Faults of etcd, recovery, names and leaders; two shards, 1 MB caches and ranges | Passed |
| ad856e7 | 70107 | Seven with read errors or restarts, to trace (e) | Passed |
| ad856e7 | 70107 | Failing reads as the first fault, twice, to trace (e) | Both **failed** (e) |
| ad856e7 | 890460 | The faults of the share that was cut short, as shares 2, 6, 10 and 14 of 16 | Two passed, and 14 **failed** (e). Share 10 was **stopped** for lack of time after 250 s, during a drain in its fourth fault, and not judged |
| 6c0843e | 761830 | Shares 1, 3 and 5 of 5, with disks in memory | Shares 3 and 5 passed, with 23 faults each. Share 1 **failed** progress and convergence in its second: [failovers fed each other](../bugs/failovers-feed-each-other.md) |
| 6c0843e | 761830 | Shares 4 and 9 of 10, 11 and 16 of 20, and 2 of 5, likewise | The first four passed, with 35 faults. The last was **stopped** for lack of time after 18, and not judged |
| 6c0843e | 934991 | Share 2 of 5, small, likewise | Passed, with 23 faults |

**(a) A late remove left the client's own add**, with a 200, if an outage had made its token older than half the history. The first fix for
[old tokens](../bugs/old-token-undoes-unseen-hide.md) had caused that. It was fixed in 0b9d2ed, and the judge was not changed.

**(b) `hence verify` passed 12.2 s after executors were killed**, against a limit of 10. Until then it said that both ledgers had two of their three copies. No member had failed, but the
ledgers moved five times in 12 s, one of them back to the node that it had left. A move off a disk that looks slow does not wait for the newcomer's copy (`crates/ledger/src/balancer.rs`).
That the shared disk set those off is an inference, as a move does not log its reason. b050f8b had that code, and missed this limit once too. Since b3ce88a such a move waits for the copy.

**(c) After `hence ledger recover`, keys that were seconds old got 410**, although two members had every write and nothing was lost. The fix for
[retries after a recovery](../bugs/recover-applies-retry-twice.md) had caused that: b050f8b passes the same fault. It was fixed in bdb3d2f.

**(d) Limits on time were missed while the machine was overloaded**, at a load average of 260 to 370. `hence verify` passed 10.3 to 53 s after a healing, and three times not before the check gave up.
Writes waited up to 18 s, one drain took over 90 s, and some reads without a token missed writes that were 10 s old. The worst of it fell in the same two minutes in three clusters that had different faults.
In the two that were looked at, the median write then took 1 to 3 s and the median read 2 ms. So we infer that the shared disk's syncs were that slow, but the disk was not measured, and
the smaller misses, of 10 to 13 s, were not each traced. A single `verify` also takes longer as the ledgers grow: from 0.4 s to 4.5 s in a run of 700 s. **So all faults with the default settings have not passed together on the final code.**

**(e) `hence verify` passed although the check was failing every store's reads.** It happens when that is the first fault, three seconds into a cluster's life, and did on b050f8b too, in one of two runs.
The check assumes that an import makes `verify` read files through the call that it fails. Stores may still have the rows in memory, or read cached pages by another call, but which it was had not been traced. The check was not changed. It has [since been fixed](../bugs/verify-reads-the-cache.md).

## Faults that `hence-check run` lacks

These scripts are not in this repository. They inject faults and do operators' work under `hence-check record`, and `hence-check judge` has the last word. Each seed is in brackets.

| Platform | Script | Result |
|---|---|---|
| fc93874 | Blackouts, with one or two machines away and `hence ledger recover` (412) | **Failed** (c), for 35 attempts |
| 309d82e | Old registry (268), five machines (511), monkey (797), recover after (238), namesakes (139), councils (598), attrition (946), drains (449), spares (709), ledger rot (560) | Passed |
| 309d82e | Settings (914), down and up (883), from zero (763), role pauses (261), node pauses (778), repairs (410), pauses past receipts (611), long pauses (341) | Passed |
| a05737a | Name taken back, in a form that expects the replaced folder to be refused (311) | Passed |
| a05737a | The same as first written, but with `--take-over` for the old folder (312) | Passed |
| a05737a | The same as first written (313) | **Failed** (f) |
| 822b832 | Blackouts (412), after the fix for (c) | Passed |
| 858d515 | Old registry (269) | Passed |
| ad856e7 | Blackouts (413) | Passed |
| a05737a, 822b832 | The 25 scripts that repeat older bugs: 15 on the first build, and the other ten on the second | Passed |
| ad856e7 | Six of those, of damage, feeds and deploys | Passed |

**(f) A folder whose node has been replaced no longer takes its name back**, [on purpose](../bugs/replaced-node-returns.md). The script expects that it does, and kills the replacement, which leaves too few storage nodes
until an operator gives `--take-over`. The form that expects the refusal has the same timing, limits and judge, but never has the old folder take over beside a live replacement. The form with `--take-over` does, so the two together are as strict as the first.

## What changed in the check

- **Its overload run did not end.** Between faults it waited for a moment at which no request was a second old. It now also goes on once all that began in the first 15 s of that wait have been answered.
- **It failed on an import that its judge had excused**, one that found no controller at its very start. The judge's rule is as it was, and any other failure of the command still counts.
- **It has ten more faults.** `--short` has none of them.

| New fault | On b050f8b (seeds 70103 and 70104) |
|---|---|
| Restore etcd after members have left | **Caught**: the cluster did not recover, and the run was stopped after 300 s without a verdict |
| Outvote etcd with empty disks | **Caught**: acknowledged writes were lost, and most promises broken |
| Wipe two disks of etcd | Not tried alone. In the fault above, two such members never came back |
| Replace a cut-off node by name | **Caught**: the old process ran on |
| Fail all ledgers' reads, restart | **Caught**: all six storage nodes ended. The first form failed only `pread`, which ledgers do not use, and passed |
| Recover without a member | Passes, as it should. It found (c) |
| Wipe machines with two nodes each | **Not caught** in two tries. It picks its two machines blindly, as `hence status` does not say where a range is |
| Drop a leader's large packets | **Not caught** in five rounds |
| Let relays lag in turn | **Not caught** in four rounds, with two shards and 1 MB caches |
| Freeze a machine past its receipts | **Caught**: old writes were applied again, over newer ones |

It still has no large or lopsided requests beyond those it had, no slow fetches under lagging shards, and no recovery that really loses records or ids.
