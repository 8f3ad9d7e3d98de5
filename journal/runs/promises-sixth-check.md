# The promises, checked from outside a sixth time

An independent check recorded what clients sent and got while real processes failed, and judged that against [the list of promises](../promises.md).
It follows [the fifth](promises-fifth-check.md). Every run is listed. **All were on a release build of 07a709f6**, on a machine whose load average, over 32 cores, was 50 to 150. No later commit was checked.
The whole run had its disks on a shared virtual disk, and the other recorded runs had theirs in memory.

**No fault lost a write, applied one twice or gave a wrong answer.** But the whole run failed on time, and so did both under overload. One new bug was found, and three known issues were shown with no fault, of which one loses writes.

## The failures

**(a) The whole run missed two limits at the end of "fill all disks"** (P49, P55). Two reads waited 15.01 and 15.05 s, and `hence verify` passed after 15.7 s. Writes had resumed when there was room.
The check then killed every storage node, copied some gigabytes back from memory to the disk, and called that healed. The ledgers led 11 to 12.5 s after their nodes had joined, against 1.1 s on the same folders in memory.
A ledger that starts syncs its files, drops them from the kernel's cache (rule 74), and reads nearly all of them. Three nodes with 1.2 GB each served again in 2.2 to 2.9 s, and in 4.2 to 4.3 s after such a copy.
That a busy disk made up the rest is an inference. [The check timed its own copy](../bugs/check-times-its-own-copy.md), and 14c69137 has since changed how it moves folders back.

**(b) Under overload, five writes in two runs waited 15 to 20 s** (P66, P55). The median write of the first run waited 0.7 s. Its two were each refused about 20 times with 429, and within 220 ms even when they were over 10 s old.
[Seniority](../seniority-for-retries.md) should have let them in. A gateway forgets its refusals in any round in which the queue does not shed, but that this is the cause was not shown. The fifth check's same run had 10.6 s.
[The cause proved to be another](../bugs/senior-retries-refused.md), and rule 380 is the fix. [The seventh check](promises-seventh-check.md) repeated (a) to (d).

**(c) Other input spoiled an import that had been stopped** (P48). If one store lagged, the other input reached it before it was refused. From then on the right input was refused too.
It repeated in three of three tries with a frozen store, and in neither control: without the other input, and with no store frozen. f53c0e3e is [the fix](../bugs/other-input-spoils-a-resume.md), which came too late for this check.

**(d) Three [known issues](../../docs/known-issues.md) showed with no fault.** Each control passed.

| Promise | The requests | What happened | Control |
|---|---|---|---|
| P17 | Mutations leave their writes in a module's batch, from 32 clients | 400 got a 200, and **344 of those writes were never made** | The batch is made in the function |
| P26 | A memo takes a module's lock that its caller holds around another memo | A 422 | The same reads without memos |
| None by number | Two archives of one new id at once | Both got a 200, 40 times of 40 | One after the other |

The slow guarded mutation, with 1.6 times the time of its run, won on its second try.

**(e) A run of two faults missed convergence by 12 s, most likely for want of CPU.** By mistake it shared its two cores with another cluster, and its etcd timed out. It passed with the cores to itself.

## A second judge

Every record was also judged by a program that has none of `hence-check judge`'s code. It works out each write's causes from tokens and snapshots, and from those what every value had to be.
It also requires one order of each room's writes that explains causes, last writers and feeds together. Of 37 errors that were planted in a clean record, one at a time, it named all, and none in the record itself.
**The two judges agreed on every run.** The second does not judge how soon a write shows to strangers, so it did not flag the reads in (a) that still missed one. Nor does it time `hence verify` in the longer scripts, which do so themselves.

## `hence-check run` and `scenario`

"Small" is as in [the third check](promises-third-check.md): colocated, with three shards.

| Seed | Run | Cores | Result |
|---|---|--:|---|
| 1110550 | Whole: 123 faults, 1,916,448 operations | 6 | **Failed** convergence and progress (a). The other 23 held. The p99 while executors were killed was 15 ms for a read and 37 ms for a write, and the longest write of six failovers waited 272 ms |
| 84001 | Small, shares 1 and 2 of 5: 50 faults | 2 | Passed |
| 274906 | The fifth check's overload, twice, to see if the failure repeats | 2 | Both **failed** progress (b), with 233,196 and 183,670 refusals. The other 24 held |
| 84002 | `--rooms 2 --only "lose every ledger"` | 2 | Passed |
| 84003 | `--short --colocated -- --shards 2` | 4 | Passed, with 12 faults |
| 82001 | `--rooms 1 --pause-ms 40 --only "hang all disks but two,import as caches"`, twice | 2 | **Failed** (e), and passed |
| | `scenario --small` with `bloat`, `gaps`, `shrink`, `rollout`, `wake` and `failover` | 2 | Passed |

## Scripts that are not in this repository

All but the cases ran under `hence-check record`, on two cores. Each seed is in brackets.

| Script | Result |
|---|---|
| Old registry, five machines, pauses past receipts, name taken back with `--take-over`, blackouts, monkey, councils, namesakes, attrition, recover after, drains, ledger rot, node pauses, settings, from zero, role pauses, spares, down and up, repairs (81001 to 81019) | All 19 passed. An idle app woke within 3.1 s |
| The requests of known issues (83001) | **Failed** (d) |
| The sandbox, limits, memos of time and chance, other apps' keys, changed tokens and foreign certificates, as storage fails; the console, `/health`, a folder of another format (83002) | Passed |
| Imports that are killed, given other input, resumed, shared, named and piped, as storage fails; a purge (83003) | **Failed** (c). Passed without the other input |
| `hence bench` at 200 requests a second and the client in `sdk/`, for 60 s, as two machines fail 10 times (83004) | No wrong answer in 12,000 requests and 6,217 calls. `hence bench` missed its limits on latency |
| The 25 cases of older bugs | Passed |
| Ten cases of b050f8b's bugs: of etcd, placement, agents, large packets, replaced nodes and thawed attempts | Passed |

## The verdict on each promise

| Verdict | Promises |
|---|---|
| **Broken** | P17 and P26 (d), P48 (c), P49 (a), P55 (a, b), P66 (b) |
| Held | P1 to P5, P7, P8, P10 to P12, P14 to P16, P18 to P25, P27 to P47, P50, P52 to P54, P57, P60, P61, P63 to P65, P67, P73, P75 |
| Held, in the part that was tried | P6 (every ledger lost, and one id), P9 (ledgers), P13 (folders), P51 (it passes under load), P56 (few failovers), P58 (requests, and nodes that start), P59 (members), P62 (load and lost machines), P68 (`/health`), P69 to P72 (at most 201 executors), P76 to P82 (a few attacks each) |
| Not tried | P74 |

Also not tried: the other known issues, most of b050f8b's cases, shares 3 to 5 with small settings, builds that differ, `hence dev`'s check of memos, and slow clients.
That `hence verify` finds a difference between two sound copies has still not been tried.
