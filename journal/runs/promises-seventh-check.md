# The promises, checked from outside a seventh time

An independent check repeated [the sixth](promises-sixth-check.md), with its scripts and seeds, after about sixty more commits. It judged what clients sent and got against [the list of promises](../promises.md).
Every run is listed. **All but two controls were on a release build of 4a9e0094**, on a machine whose load average, over 32 cores, was 55 to 125. No later commit was checked, and later ones change the executor, the ledger and the store.
The whole run had its disks on a shared virtual disk, and the other recorded runs had theirs in memory.

**No fault lost a write, applied one twice or gave a wrong answer.** But the whole run failed on time again, by half a second, and so did one script. Three known issues still show with no fault, of which one loses writes.

## The failures

**(a) In the whole run, `hence verify` passed 10.5 s after "fill all disks", of the 10 allowed** (P49). The sixth check had 15.7 s there. The run was not repeated.
[The change to the check](../bugs/check-times-its-own-copy.md) did what it was meant to: every ledger had a leader about 3 s after the restart of all storage, and no read waited over 4.5 s.
The first `verify` began at once, while the nodes were down, and failed for that. The second passed. Meanwhile one ledger's leader fell silent, for a reason that is not known, and the ledger failed over and moved twice.

The limit has little room late in a run, as `verify` reads every ledger whole. Where it passed at its first try, it took a median of 0.8, 1.7, 2.2 and 3.0 s in the run's four quarters, and up to 7.1 s.
The record does not say when the first try ended, so how the 10.5 s divide between the two is not known.

**(b) In the script "monkey", one write waited 16.0 s** (P55). For ten seconds all calls were slow, with medians of up to 3.7 s, and those with nine functions in a row kept running out of their 5 s. No ledger changed its members meanwhile.
It ended as ten executors left. A second run of that seed, made to print its random commands, passed with 6.1 s. It had by then set `--tick-ms 2`, `--routing global`, `--range-mb 1` and `--purge-after-s 10`,
and scaled to 12 executors, and its two cores were never over 1% idle. So the likely cause is want of CPU, but that is an inference: there was no control.

**(c) The same three [known issues](../../docs/known-issues.md) showed with no fault.** Each control passed, as in the sixth check.

| Promise | The requests | What happened |
|---|---|---|
| P17 | Mutations leave their writes in a module's batch, from 32 clients | 400 got a 200, and **342 of those writes were never made** |
| P26 | A memo takes a module's lock that its caller holds around another memo | A 422 |
| None by number | Two archives of one new id at once | Both got a 200, 40 times of 40 |

**(d) Two limits that the check prints, but does not judge, were missed.** While executors were killed in the whole run, the p99 was 60 ms for a read and 155 ms for a write, against 20 and 50.
The sixth check had 15 and 37. It looks like the host: in short runs side by side, 4a9e0094 had 64 and 99 ms for a read, and the sixth check's build 181 and 59 ms.
`hence bench` missed its limits on latency under faults, as before.

## The sixth check's other failures

The overload passed, with [rule 380](../bugs/senior-retries-refused.md). Its longest write waited 13.7 s of the 15 allowed, which is not much room.
Other input [no longer spoiled](../bugs/other-input-spoils-a-resume.md) a stopped import.

## The runs

Every record was also judged by [the second judge](promises-sixth-check.md#a-second-judge), which has none of `hence-check judge`'s code. **The two agreed on every run**, (a) and (b) included.

| Seed | Run | Cores | Result |
|---|---|--:|---|
| 1110550 | Whole: 123 faults, 1,694,949 operations | 6 | **Failed** convergence (a). The other 24 held. The longest write of six failovers waited 533 ms. See also (d) |
| 274906 | The sixth check's overload | 2 | Passed, with 153,827 refusals |
| 84001 | Small, shares 3 to 5 of 5, which the sixth left out: 73 faults | 2 | Passed |
| 84002 | `--rooms 2 --only "lose every ledger"` | 2 | Passed |
| 84004 | `--rounds 5 --only "kill executors"`, twice, each beside a run of 07a709f6 | 4 | All four passed. See (d) |
| | `scenario --small` with `bloat`, `gaps`, `shrink`, `rollout`, `wake` and `failover` | 2 | Passed |

The scripts are not in this repository. They ran under `hence-check record`, on two cores. Each seed is in brackets.

| Script | Result |
|---|---|
| Long pauses (81020), which the sixth left out | Passed |
| Old registry, five machines, name taken back, blackouts, councils, namesakes, attrition, recover after, drains, settings, spares, down and up (as in the sixth) | All 12 passed |
| Monkey (81006), twice | **Failed** (b), and passed |
| The requests of known issues (83001) | **Failed** (c). The slow guarded mutation won at its first try |
| The sandbox, limits, memos, keys, tokens, certificates, the console, `/health` and a folder of another format (83002) | Passed |
| Imports that are killed, given other input, resumed, shared, named and piped, as storage fails; a purge (83003) | Passed |
| `hence bench` at 200 requests a second and the client in `sdk/`, for 60 s, as two machines fail 11 times (83004) | No wrong answer in 12,000 requests and 5,828 calls. See (d) |

## The verdict on each promise

| Verdict | Promises |
|---|---|
| **Broken** | P17 and P26 (c), P49 (a), P55 (b) |
| Held | P1 to P5, P7, P8, P10 to P12, P15, P16, P18 to P25, P27, P29, P31 to P48, P50, P52 to P54, P57, P60, P61, P63 to P65, P67, P75 |
| Held, in the part that was tried | P6 (every ledger lost, and one id), P9 (stores), P13 (folders), P28 and P30 (no pause past a receipt's life), P51 (it passes under load), P56 (few failovers), P58 (requests, and nodes that start), P59 (members), P62 (load and lost machines), P66 (one overload), P68 (`/health`), P69 to P72 (at most 202 executors), P73 (no broken agent), P76 to P79, P81 and P82 (a few attacks each) |
| Not tried | P14, P74, P80 |

Of the sixth check's runs, these were not repeated: shares 1 and 2 with small settings, the two shortest runs, the cases of older bugs, and the scripts pauses past receipts, ledger rot, node pauses, role pauses, from zero and repairs.
Also not tried: the other known issues, the requests behind most of the latest fixes, builds that differ, `hence dev`'s check of memos, slow clients, and that `hence verify` finds a difference between two sound copies.
