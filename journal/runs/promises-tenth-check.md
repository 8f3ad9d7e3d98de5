# The promises, checked from outside a tenth time

An independent check brought [the list of promises](../promises.md) up to date after live queries, clears, sends, added ledgers, groups of gateways, buckets, export, delete and upgrade were added, and judged what clients sent and got against it.
Every run is listed. All used `--profile quick` builds of `hence`, random seeds, the check's own limits, `--shards 2`, and four cores of a host of 32, whose load was 80 to 170.
The nodes' folders were in memory (tmpfs), so only the check's own faults made a disk slow or lose writes.

**No run lost a write, applied one twice or gave a wrong answer.** On ce816198, 31 of the 32 promises held through 150 faults. **Progress failed in one of the three shares**, and that is not fixed.
**The check was not repeated after the last fixes.** Nothing after b156883b was judged: the budget of packets for reads, relays kept through a ledger's stall, and the fixes to added ledgers, the backup's hold and deletions.

## The runs

| Commit | Seed | `hence-check run` | Ledgers | Faults | Operations | Result |
|---|---|---|---|--:|--:|---|
| ce816198 | 792874 | `--share 1/3`, 21 minutes | From 4 | 50 | 192,388 | **Failed** progress (a, b, c) |
| ce816198 | 792874 | `--share 2/3`, 20 minutes | 4 | 50 | 207,337 | Passed |
| ce816198 | 792874 | `--share 3/3`, 16 minutes | From 4 | 50 | 211,664 | Passed |
| b156883b | 432317 | `--growing --share 1/9 --rooms 2` | 2 to 16 | 17 | 63,601 | Passed |
| b156883b | 631166 | `--colocated --gateways 12 --rooms 2 --only 'gateway,controllers,serving machines,import as a zone,kill executors'` | 4 | 19 | 107,656 | Passed |
| ce816198 | 792874 | `--share 1/3`, to see (a) on quiet cores | 4 | | | Stopped too early, in its first fault, and not judged |
| b1d7953c | 688999, 686549 | The faults nearest to the last fixes, the second with `--growing` | 4, and 2 | | | Begun too late, stopped after a minute and a half, and not judged |

## The failures

Nine of share 1's 192,397 checks of progress failed. No request may wait 15 s.

| | What waited | In | What the record shows |
|---|---|---|---|
| (a) | Three writes, 16 to 21 s (P55) | "wipe two disks as storage grows", and as "jump wall clocks" began | Gateways were refusing calls for want of CPU. The cluster answered about 30 operations a second, where it had answered 500. Each of the three was sent 27 to 34 times, as these clients send another copy while they wait |
| (b) | Five replayed writes, 16 to 18 s (P55, P66) | "jump all wall clocks" | Each was refused 15 to 22 times with 429 before its turn came |
| (c) | `pageOften` got no answer in 15 s (P55) | "read one set very many times" | Only that the command ran out of time |

(b) and (c) are the [ninth check's](promises-ninth-check.md#the-failures) (b) and (c) again, in the same faults.

**The clusters were short of CPU.** In one sample, about a minute before (b), each got 1.5 to 1.9 of its four cores. Seconds later none of those cores was idle, and other tests were allowed on them.
Work at a lowered priority, mostly builds at `nice 19`, took 29% of them. The host has `sched_autogroup_enabled`, under which `nice` counts only within one session.

That is the likely cause of all three, but it is not shown: there was no run on quiet cores, and none of an older build beside this one. The overload also lasted for minutes, through several faults.
The clients' copies may keep it going, and that has not been ruled out.

**(d) Limits that the check prints, but does not judge, were missed by far** (P56). In milliseconds, on ce816198:

| | Limit | Measured |
|---|--:|--:|
| Executors killed: p99 of reads | 20 | 2,336 |
| Executors killed: p99 of writes | 50 | 4,718 |
| Executors frozen: p99 of reads | 250 | 434 |
| A ledger's member fails: the longest write of six faults | 1,500 | 4,644 |

With twelve gateways, the first two were 1,699 and 8,665.

## The verdict on each promise

| Verdict | Promises |
|---|---|
| **Broken** | P55 (a, b, c), P66 (b) |
| **Missed**, but not judged | P56 (d) |
| Held | P1 to P3, P5, P8, P15 to P21, P23 to P25, P27 to P29, P31, P32, P34, P35, P37 to P40, P42, P43, P45 to P47, P50, P52, P54, P57, P64, P67, P130 |
| Held, in the part that was tried | P6, P10 to P12, P22, P26, P33, P41, P48, P49 (small ledgers), P51, P58, P59, P61, P63, P65, P73, P75, P76, P81 to P86, P89, P91, P92, P94, P96, P100 to P103, P110 to P112, P114, P119, P121, P123, P125, P131, P132, P135 to P138, P140 to P143, P150, P153 to P156, P162 to P164, P170 |
| Not tried | The rest. Among them are P30, as no run had short-lived receipts, and backups to a bucket (P160, P169) |

## The list against its tests

P130 to P139, P149 and P166 to P171 are new: the list had nothing on added ledgers or on groups of gateways. P13, P74, P163 and P164 now say what the documents do. No test was found for these:

- A request to the outside, or a backup to a bucket, **over HTTPS** (P169, P170), though that is how both will mostly be used.
- An upgrade between two different builds, unless `HENCE_TEST_OLD_PROGRAM` is set (P163). Older releases' folders are tested.
- That an interrupted `hence ledger grow` ends unaided, on real processes (P131).
- `results_too_large` (P147), an export that is paused (P167), and that another date cancels no expiry (P171).

`hence-check` does not see whether an expiry waits for its date (P153), and the app that it exports is idle (P162).
