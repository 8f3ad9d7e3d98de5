# The promises, checked from outside an eighth time

An independent check brought [the list of promises](../promises.md) up to date after admissions, backups, restores and isolated calls were added, and judged what clients sent and got against it.
Every run is listed, and none was repeated. All used `--profile quick` builds, random seeds, the check's own limits and four ledgers.
They shared one virtual disk and a host of 32 cores with other work, whose builds also ran on the runs' own cores, at the lowest priority.

**No run lost a write, applied one twice or gave a wrong answer.** All 136 faults passed on 3b1d1528, in parts. **The one whole run, on 4baef95a, failed convergence twice.**
Nothing between those commits was meant to mend that, and a part's ledgers stay far smaller. So expect a whole run to fail on 3b1d1528 too.

## The runs

| Commit | Seed | `hence-check run` | Cores | Host's load | Result |
|---|---|---|--:|---|---|
| 4baef95a | 856261 | `-- --shards 2`: 135 faults, 1,424,041 operations, 39 minutes | 3, and 6 from 494 s | 19 to 199 | **Failed** convergence (a, b). The other 25 held. See (c) |
| 6c200b7f | 594353 | `--receipt-life-s 90 --only "past its receipts,backup elsewhere,from the backup"` | 3 | About 75 | Passed |
| 85a3f76a | 892743 | [The fifth check's overload](promises-fifth-check.md) | 3 | 64 to 32 | Passed, with 340,193 refusals. The longest write waited 10.8 s |
| 3b1d1528 | 689744 | `--share N/3 -- --shards 2`, side by side: 135 faults, 620,466 operations, 12 to 16 minutes | 3 each | 32 to 190 | All three passed. See (c) |
| 3b1d1528 | 26016 | `--receipt-life-s 90 --only "past its receipts" -- --shards 2`, the fault that a whole run leaves out | 3 | About 80 | Passed |
| 3b1d1528 | 512519, 560193 | `--only "kill executors,freeze executors,a ledger's" -- --shards 2`, as controls for (c) | 6, 3 | 24 to 38 | Both passed |

The reviews' seven scripts for the lost writes and wrong answers of 282b1eab all passed, on 4baef95a and on 3b1d1528, with three cores. They are not in this repository.

## The failures

**(a) `hence verify` passed 14.6 s after "fail 20% of stores' reads", of the 10 allowed** (P49), 26 minutes into the run. By their logs, the stores last read set-aside rows again 1.8 s after the healing.
The first `verify` began at once, and failed for those rows. But it reports only when its audit of the ledgers has ended too, and all four ledgers made a planned move 7 s in. The second passed.
So the time most likely went in `verify` itself. The record does not say how it divides between the two tries.

**(b) It passed 10.5 s after the final restart of everything** (P49). The nodes took 4.1 s to learn their ids, which they all did within 0.1 s, and 3.2 s more to read their ledgers. `verify` took the rest.
The first part is most likely the wait for etcd's members to be admitted, which is new.

The limit has little room late in a run, [as before](promises-seventh-check.md#the-failures). Where `verify` passed at its first try, it took a median of 1.5, 1.9, 2.6 and 3.9 s in the run's four quarters, and up to 9.9 s.

**(c) Limits that the check prints, but does not judge, were missed** (P56). In milliseconds:

| | Limit | Whole run | Shares | Control, 3 cores | Control, 6 cores |
|---|--:|--:|--:|--:|--:|
| Executors killed: p99 of reads | 20 | 135 | 2,056 | 376 | 36 |
| Executors killed: p99 of writes | 50 | 313 | 10,274 | 1,259 | 82 |
| Executors frozen: p99 of reads | 250 | 103 | 557 | 344 | 36 |
| A ledger's member fails: the longest write of six faults | 1,500 | 2,323 | 2,823 | 2,647 | 362 |

All four figures of the shares are from the third, which was overloaded from start to end: it had 136,168 refusals, where the others had 12,095 and 16,274. A run that passes keeps no logs.
The controls ran those faults alone, side by side, the smaller on that share's cores. They show that three cores are too few for this load, and the whole run also had three at its 2,323 ms.
With six, the two limits for killed executors were still missed.

## The verdict on each promise

| Verdict | Promises |
|---|---|
| **Broken** | P49 (a, b) |
| **Missed**, but not judged | P56 (c) |
| Held | P1 to P3, P5, P8, P15 to P21, P23 to P25, P27 to P32, P34, P35, P37 to P40, P42, P43, P45 to P47, P50, P52, P54, P55, P57, P64, P67, P75 |
| Held, in the part that was tried | P6 (every ledger lost), P10 (every store emptied), P11 and P61 (no spares), P12, P22 (no lost history), P26, P33, P41, P48, P51, P58, P59, P63, P65, P66 (one overload, before the last commits), P73, P76, P81, P82, P83 (with `hence etcd`), P84 to P86, P89, P91, P92, P94, P96, P97 and P98 (with no fault) |
| Not tried | P4, P7, P9, P13, P14, P36, P44, P53, P60, P62, P68 to P72, P74, P77 to P80, P87, P88, P90, P93, P95 |

In "restore etcd from an old copy" and "import, then restore etcd", the check runs `hence ledger recover` as soon as `hence status` mentions it, and did so all four times.
So those two do not show that a restore needs no operator. "Take etcd back to images, restart all" and "empty etcd, restart all" passed with no release.

The earlier checks' longer scripts, their small settings and their second judge were not used.
