# Every promise, before the release

A model that wrote none of the code ran the outside cases, and recorded what clients sent and got while nodes failed. It used real processes on one machine, and changed nothing in the product.
Builds and other tests shared its cores, and the load average was from 60 to 950. So no time here is a measurement. None of its scripts is in the repository.

**It found two wrong answers. One is fixed, and the rate limit's is open. No record lost an acknowledged write.** `hence-check run` did not pass whole: it broke only limits on time, and it was not run under overload.

527333a6 and ef8b8635 are trained release builds, and the others are development builds. **The final code was not checked.** The last build that was, 4e5728f6, had a fix of the rate limit that 99d1cf09 took back, as it could lose a write.
A second reading found that loss, and this check did not: its second load never races a write that has no date with one that gives a date.

## Found

| Finding | Afterwards |
|---|---|
| A gateway with no map or no lease gave a route a final 404, and not 503. It did so 37 times in two records, just as gateways started, and to retries of writes too. A gateway that was cut off before a host was added gave 404 to all 300 requests | Fixed in 504a29a1 |
| The guide's rate limit counted a late call in the next window, if that call was its key's first in its own window. One record of ef8b8635 had four such reads, and a script then repeated it on both release builds | [Open](../bugs/late-first-call-counts-in-the-next-window.md). That script and twelve other forms passed on 4e5728f6, whose fix was taken back |
| `hence etcd` exits if its name does not resolve yet, or still gives its old address. With names 10 s late, each control pod of the chart restarted twice before it ran | A known issue. It costs only Kubernetes' back-off |
| A `memoryMb` of a million or more in a file of the chart's values comes out as `--memory-mb=1.048576e+06` | Fixed in 891beb94, and not tried again |
| The guide said that an index's entry of 1,000 bytes throws. One of exactly that size was taken, as the code's limit is 1,016 with its separators | Harmless. The guide is reworded |

## The outside cases on 527333a6

| Run | Result |
|---|---|
| 309 cases, six at a time | 279 passed. Seven expected an earlier design, and passed once [set up anew](#changes-to-the-cases). The other 23 are below |
| 25 cases of older bugs, four at a time | 24 passed. `huge_key` could not make its key, as its writes got 503 and 504. It passed alone |
| 20 further scenarios of faults, under `hence-check`'s load and judge | All passed, with 662,498 operations and 196,041 acknowledged writes |

Each of those 23 was run once more, unchanged and one at a time, and 22 passed. The first runs were at a load of 150 to 290, and the second at 80 to 150. That makes busy cores their likely cause, but does not prove it.

| Case | Among six | One at a time |
|---|---|---|
| `first_sweep_doubles_an_import` | 9 of 22 writes got 503 or 504 | All 623 got 200 |
| `hot_memo_refuses_most_callers` | 1,620 of 3,000 calls were answered | All were |
| `orderly_stop_stalls_barriers` | It ended with no time to report | 87 ms at the median |
| `colliding_ids_stop_cluster` | 8.1 s with no answer | 0.35 s |
| `large_map_rewritten_each_tick` | 27 of 40 s in long waits | 5 s |
| `hot_missed_key_hoards_changes` | The heap grew from 75 to 593 MB, while only 19 reads ended in a minute. What held that memory is not traced | At most 185 MB, over 7,589 reads |
| `large_calls_cut_executor_link` | 2 of 165 calls got 503 | None of 182 |
| `large_versions_stop_the_cache` | 19 of 25 reads got 503 | None of 144 |
| `calls_in_a_row_copy_all_writes` | 503 after 10 s | 200 |
| `relays_pause_and_caches_collapse` | No key was dropped, but 21,255 calls were late or refused | None was |
| `recover_leaves_replicas_apart` | Not set up: it needs stores that have yet to fold its last writes | Not set up again. A third run, which also printed two times, was set up and passed |
| Twelve others | Not set up, as they could not make their load or start their nodes in time | Passed |

## The outside cases on later builds

| Build | Run | Result |
|---|---|---|
| ef8b8635 | The 44 cases of lost data and wrong answers, and the routes' 404 | All passed |
| ef8b8635 | The 19 of fleets, busy keys, clients and operating | 17 passed. At a load of up to 900, `gateways_links_pile_up` could not start its nodes, and `orderly_stop_stalls_barriers` again had no time to report. Both passed in one more run, on other cores |
| ef8b8635 | The 20 further scenarios | All passed, with 669,266 operations and 197,595 acknowledged writes |
| 4e5728f6 | The ten first cases of wrong answers, three more of expiry, and those of both findings | All passed |

`join_fetches_every_report` passed on ef8b8635 with a figure of -1 KB a join, so that run showed only noise.

## Runs of `hence-check`

These are of ef8b8635 with `--seed 7901`, which is 158 faults in four shares. The first runs were side by side on eight cores that builds and other clusters also used. They were moved to idle cores and back as those came free.
Each share was then run once more, with up to four on eight cores that had no builds. **Every run kept every promise but those of time.**

| Share | Run | Faults | Writes acknowledged | Result |
|---|---|--:|--:|---|
| 1 | First | 40 | 34,133 | **Failed** `progress`, with a wait of 35 s, and `convergence`, at 12.8 s |
| 2 | First | 16 | 10,211 | **Failed** `progress`, with a wait of 33 s, and `convergence`, at up to 45 s. It was cut short, as etcd did not answer |
| 3 | First | 39 | 21,364 | **Failed** `progress`, with a wait of 19 s, and `convergence`, at up to 46 s |
| 4 | First | 16 | 9,827 | **Failed** `progress`, with a wait of 28 s, and `convergence`, at 24 s. It was cut short, with etcd and executors late |
| 1 | Second | 40 | 100,225 | Passed |
| 2 | Second | 40 | 47,017 | Passed |
| 3 | Second | 39 | 29,025 | Passed |
| 4 | Second | 39 | 36,255 | **Failed** `progress`: the query of `read one set very many times` ran out of time. That fault passed when it was run by itself. The failure is not traced |

In all four first runs, the long waits that the judge printed began 268 to 298 s after the start. Shares 2 and 4 were also cut short within a minute of each other, at a load of 370. So the host is their likely cause.

The second runs missed the limits that the check prints but does not judge:

- With executors killed, p99 was 1,138 ms for reads and 4,090 ms for writes, against 20 and 50.
- When a ledger's member failed, the longest write took from 1.7 to 2.9 s, against 1.5. 3e3de5d0 had changed when ledgers fail over, and no run on idle cores or on the earlier build tells that from the load.

## What earlier checks had left out

These are of 527333a6. Clients counted up under one key for each write, and read imported keys, throughout the first five.

| Subject | What was done | Result |
|---|---|---|
| A zone that reboots | A zone with 1.15 GB was down for 6 s, within its reprieve of 9. Then another was. Then one was down for 20 s, and last while a disk of another zone was lost | In the first two, no storage machine took in over 16 MB. In the third, the copies stopped at 145 MB each and were removed. Every store ended with as many ranges as it began with. 20,742 writes counted once |
| The first sweep after an import | 634 MB of large values filled 45% of each store. A tenth was erased, and stores were killed three times | 778 MB at the peak, and no write of 6,091 was refused. The erased bytes left the files |
| Placement | Seven storage nodes on six machines were drained down to three machines, and filled again. Five times, the disks of two machines were emptied at once | At each of 11 looks, all copies were on three machines in at least two zones. 9,783 writes counted once |
| Full disks | Another file filled one, two and then all six real file systems. The storage nodes were killed and started on them | Writes went on, and then got 507, which applied nothing. Reads, a retry and a clear got 200. Writes were back 0.3 s after the room |
| The Helm chart | Helm 4.2 rendered it. A script ran each container as process 1, with Kubernetes' probes, signals and restarts, and with new addresses. It followed the guide's installing and upgrading, and then deleted every pod at once | 3,713 writes counted once. The longest wait in the upgrade was 0.8 s. No kubelet was run |
| Limits | 64 calls, four deploys and two secrets, at and past the limits | No refusal applied anything. A read of just under 32 MiB got 503 six times, which fits [a known issue](../bugs/busy-cache-server-taken-for-frozen.md). The entry of 1,000 bytes is above |
| Power cuts, damaged stores and expiring receipts | The records below | Kept |

The first tries of placement, full disks and power cuts were void, through mistakes in their scripts.

## Records under faults

Eleven machines, each a network namespace, served two loads while faults and an operator's commands came at random. Each mutation also appends to a log that every request reads, so a judge knows each request's view and works out what every read must give.

- The first load is an earlier check's. It has every kind of key, callees, memos, guards, barriers, retries, jobs, sends, watches, users and imports, and restores its backup at the end.
- The second is new. It has expiry for every kind, rate limits, the clock, ordered feeds and their merges, indexes that are rebuilt every 20 s, retired keys, ordered ids, routes, and streams whose readers race and give up.
  Its judge caught each of five planted errors.

| Build | Faults | Number | Writes acknowledged | Checks | Broken |
|---|---|--:|--:|--:|---|
| 527333a6 | Serving machines that join, die and are replaced | 4 | 1,539 | 77,185 | None |
| 527333a6 | Power cuts on disks that lose unsynced files and names, with wiped, rotten and full disks | 27 | 8,398 | 489,750 | The routes' 404, 35 times |
| 527333a6 | Receipts of 20 s, with rotten and lost stores, old images, and steps of the clocks | 45 | 18,876 | 969,792 | The routes' 404, twice |
| 527333a6 | Brokered leases, with long pauses, cut links and lost registries | 18 | 7,873 | 376,199 | None |
| 7f6f98fc, development | Caches of 1 MB and frequent folds, with kills, drains and wiped disks | 9 | 7,143 | 386,542 | None. The second judge first took every number for six digits, and was mended |
| 5c951861, development | Brokered leases, with slow disks, pauses and failovers | 33 | 14,773 | 768,907 | None |
| ef8b8635 | Zones that go back and forth between it and a stand-in for the next release, with cuts, failovers and machines that join and leave | 29 | 16,090 | 846,400 | None |
| ef8b8635 | Power cuts, with receipts of 40 s and caches of 2 MB | 17 | 5,554 | 266,168 | None |
| ef8b8635 | Brokered leases, with storms of faults, slow and failing disks, and lossy links | 22 | 16,141 | 773,072 | The rate limit, four times. Two nodes exited when all their syncs failed, as the manual says |
| f0fc0f76, development | Power cuts, with large values that are purged every 10 s | 8 | 7,042 | 349,123 | None |
| 4e5728f6, development | Kills, pauses, failovers and wiped disks. 18,593 of its checks were of rate limits | 23 | 15,886 | 790,211 | None |

Two scripts were aimed at late changes:

- **Fewer sweeps of indexes.** On ef8b8635, 8,343 writes raced with ten builds of two indexes. Once the records were deleted, none of their 5,016 tags was left in the stores' files.
- **Erasing values where they lie.** On f0fc0f76, 664 large values were overwritten or cleared, beside exports, kills and drains. The dead ones left the files within 13 s, and no node logged damage.
  An export, and one from the backup in two parts, had exactly the live values. Three earlier tries ended on mistakes in the script.

## The promises

The numbers are those of [the list](../promises.md).

| Promises | Checked by | Result |
|---|---|---|
| Durability, placement, damage and old disks: P1 to P5, P8, P9, P11, P12, P83 to P87 | The records, the scenarios, `hence-check` and the scripts | Kept |
| Causality, sessions, barriers, guards and memos: P15 to P26 | The records, and `hence-check` | Kept |
| Retries, and receipts that expire: P28 to P33, P35 | The same | Kept |
| A refusal is true: P34, P185 | The records | Broken for routes, and kept since the fix |
| The clock: P27, P112 | The records | Kept |
| Expiry: P153 | The records | No key was read after its date, or missed before it. **The rate limit can count one call too many** |
| Values, imports, jobs, sends and watches: P37 to P47, P110 to P114, P140 to P143, P154 to P156 | The records, and `hence-check` | Kept |
| Indexes, streams, ordered feeds and ids, retired keys and routes | The second load | Kept |
| Backups, restores, exports and upgrades: P89 to P92, P162, P163 | The same, and the cases | Kept |
| Erasure, and full disks: P53, P63 | The scripts | Kept |
| Keys and users: P75, P76, P99 to P103, P206 | The records, and the cases | Kept |
| Limits: P198 to P200 | The script, on 527333a6 | Kept, but for the 503 of a read of 32 MiB. Watches, keys, JWTs, `AppError` and ledgers were not tried |
| Convergence in 10 s, and no wait of 15 s: P49, P55 | `hence-check` | **Missed** in the first runs. The second missed one query |
| Latency under faults: P56 | `hence-check` | **Missed** on these cores |
| Overload: P66 | A few cases | The whole `hence-check run` under overload was **not run**, for want of cores |
| Scale, separate machines, real power cuts and a real Kubernetes | Nothing | Not checked |

## Changes to the cases

They were made in a copy, and nobody else has checked them. No assertion, limit, load or seed changed.
The additions to `hence-check` for retired keys, ordered ids, gained guards and streams (8df7a6d9) were read in part. What was read only adds checks.

| Where | Change |
|---|---|
| Seven rigs of many machines, and `renewed_certificate_is_not_served` | They give `hence found` once |
| Three cases and three loads that send | Each request has an `Idempotency-Key` |
| `scratch_buffer_is_billed_for_each_memo`, `seeded_callees_double_at_each_depth` | Their package is named in `mayChangeTopLevel` |
| `emptying_a_top_level_map_is_quadratic`, `weak_map_copies_kill_executors`, `memo_leaks_module_variable`, `module_state_is_shared` | The code that changes the top level has moved into such a package. As the app's own, it gets 422 |
| `recover_strands_every_store` | Its key is a random UUID. Any other gets 410 after a restore |
