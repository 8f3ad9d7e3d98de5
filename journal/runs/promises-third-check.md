# The promises, checked from outside a third time

Someone who wrote none of the code recorded what clients sent and got while real processes failed, and judged that against [the list of promises](../promises.md).
It follows [the second such check](promises-second-check.md). Every run is listed, some in one row, and none that failed was run again. Each had a release build, two or three cores and its disks in memory,
on a machine whose load average, over 32 cores, was mostly 30 to 70, and 124 at first. **No run lost a write, applied one twice, gave a wrong answer or failed on progress.**
**The whole default run still does not pass:** it missed the limit on convergence four times, by up to 2.9 s. The last build that was checked is 2f61591, which had no whole run. Later commits, such as 85c9b37, were not checked.

## `hence-check run`

"Small" is `--colocated --rooms 2 -- --ledgers 2 --shards 3 --cache-mb 1 --relay-cache-mb 1 --memo-mb 1 --range-mb 1 --store-memory-mb 16 --history-s 35 --purge-after-s 180`.

| Platform | Seed | Options | Cores | Result |
|---|--:|---|--:|---|
| f540746 | 1110550 | None: all 123 faults | 3 | Kept 24 promises over 1.8 million operations in 36 minutes. **Failed** convergence four times (below) |
| f540746 | 418273 | `--rounds 2 --only "replace every member,fill all disks,stores' reads"` | 3 | Passed, with 12 faults |
| f540746 | 696744 | `--rooms 2 --only "idle leader's large,lose an id"` | 3 | Passed, but the two came in the other order than when that seed failed, so it says nothing of that |
| b64fd09 | 696744 | `--rooms 2 --only "idle leader,lose an id"` | 3 | Passed, in the order that had failed, after [the fix](../bugs/recover-erases-sound-rows.md) |
| 2f61591 | 274906 | `--rooms 60 --pause-ms 2 --share 1/2 --rounds 10 --only "kill executors,stutter two caches,kill a gateway"`: [the overload](../seniority-for-retries.md) | 3 | Passed: 893,840 operations, 1,144,346 refusals with 429, and a longest wait of 8.8 s |
| 2f61591 | 905317 | `--share 1/3` | 3 | Passed, with 41 faults |
| 2f61591 | 905317 | `--share 2/5`, which has eight of the same faults | 3 | Passed, with 25 |
| 2f61591 | 318842 | `--share 2/5`, small | 2 | Passed, with 25 |
| 2f61591 | 318842 | `--share 1/10`, small | 2 | Passed, with 13 |
| 2f61591 | 447120 | `--short --rooms 2` | 2 | Passed |
| 2f61591 | 552019 | `--rooms 2 --only "lose every ledger"` | 2 | Passed |

A share is easier than the whole, as its ledgers hold fewer receipts.

### The four misses

A `hence verify` must have passed within 10 s of the healing. The check runs one after another until one does.

| Minute | Fault | Passed after | The last one that failed began after | It said |
|--:|---|--:|--:|---|
| 21 | Fail 20% of stores' reads | 11.3 s | 3.8 s | Every store had 1,300 to 9,000 spans set aside, and two ledgers had two of their three copies |
| 25 | Restart storage nodes in turn | 12.8 s | 4.7 s | Two ledgers had two copies |
| 27 | Fail all ledgers' reads, restart | 12.9 s | 5.0 s | One ledger had two copies |
| 33 | Outlast requests' time limit | 10.4 s | 0 s | Three ledgers had two copies |

Each time a ledger lacked a copy. By the end a storage node's ledgers took 500 to 800 MB, which [a newcomer must copy, and `verify` must read](../bugs/verify-decodes-every-receipt.md).
With nothing to repair, one `verify` took 0.4 s at first and mostly 3 to 6 s after 20 minutes. So the copies may have agreed within 10 s, but the record does not show when they did.
In the first case the stores' logs show the last [reread](../bugs/slow-repair-after-read-errors.md) 4.9 s after the last error, and all four ledgers failing over in between, for members that were silent.
The logs of the other three were not read. Three more passed only after 9.4 to 9.6 s.

### What else that run showed

- Replacing every member at once kept a write waiting for 6.1 s in all, 13 minutes in. Writes resumed when full disks had room again, 31 minutes in. The second check had failed on both.
- In that last fault a read waited 12.8 s, of the 15 allowed. The second check put such a wait down to the check's own copying of folders.
- Restoring etcd stopped service for 9 to 16 s, as four ledgers were recovered one after another. Before one restore, three drains in turn took about two and a half minutes.
- The p99 while executors were killed was 50 ms for a read and 147 ms for a write. That is **over** the limits of 20 and 50, which the check prints but does not judge. The longest write of six failovers waited 495 ms.

## Faults that `hence-check run` lacks

These scripts are not in this repository. All but the first ran under `hence-check record`, and were judged by `hence-check judge`. Each seed is in brackets.

| Platform | Script | Result |
|---|---|---|
| f540746 | [A leader that reaches only its backups](../bugs/islanded-leader.md) | Passed: cold reads, writes and barriers were served |
| f540746 | Eight ways to lose some links or ports (29511, which had failed, and 73121) | Passed. The longest wait was 4.7 s, with a leader's port closed |
| b64fd09 | Links of 300 kbit/s (8108), and a cluster of b050f8b started with this build (8110) | Passed. The longest waits were 1.9 and 2.2 s |
| b64fd09 | Repairs (8101), attrition (8102), drains (8103), ledger rot (8104), recover after (8105), namesakes (8106), settings (8107), down and up (8109), from zero (8111), spares (8112), node pauses (8113) | Passed |
| 2f61591 | Blackouts (9201), pauses past receipts (9202), councils (9203), old registry (9204), five machines (9205), monkey (9206) | Passed |
| 2f61591 | The eight ways again (29511) | Passed. The longest wait was 3.2 s |

In all three runs of the eight ways, `hence status` gave **wrong advice** during a cut from the gateways' machines: one controller said to "join a machine with an agent", though every gateway served.
That this controller was on the machine that was cut off, and so heard no agent, is an inference.

Not run again: role pauses, long pauses with the default life of a receipt, name taken back, slow cores, `scenario`, and the second check's scripts for single promises.
