# The promises, checked from outside a fifth time

Someone who wrote none of the code recorded what clients sent and got while real processes failed, and judged that against [the list of promises](../promises.md).
It follows [the fourth such check](promises-fourth-check.md), and aims at the fixes made since. Every run is listed. Each had a release build and its disks in memory,
on a machine whose load average, over 32 cores, was 30 to 91. **No run lost a write, applied one twice or gave a wrong answer.** Both whole runs failed.

## The failures

**(a) On a2b2ecd, 17 reads waited up to 22 s as all disks were filled.** This was the check's mistake. The logs show that it kept all six storage nodes dead for 20.5 s, while it copied their folders,
and the reads were answered within 1.7 s of the nodes' return. 752b562 makes the copies quicker, and changes no limit or assertion. With it the longest read in that fault took 2.8 s.

**(b) On 4e718ec, part of a range stayed unreadable for 16 s after a fifth of the stores' reads had stopped failing** (P49, P57, P82). A read waited 18 s and a write 15 s, and `hence verify` passed after 22.4 s.
The fault before had put 60,000 colliding ids at one place. With only those two faults, two of two runs failed, and stack traces showed stores counting that place's keys in place of reading their rows again.
In one run `verify` passed after 16.9 s. In the other a store was still not whole after 39 s, and read its rows at once when it was restarted. A debugger stopped two threads for a moment in those runs.
The count came with b2e2a68, and 194d992 is [the fix](../bugs/counting-keys-stalls-a-reread.md). Since then the same two seeds pass.

## `hence-check run`

"Small" is as in [the third check](promises-third-check.md). "Colliding" is `--only "fan out to colliding,fail 20%" --rounds 3`.

| Platform | Seed | Run | Cores | Result |
|---|---|---|---|---|
| a2b2ecd | 1110550 | Whole: 123 faults, 1,968,001 operations. A maintainer ran it | | **Failed** progress (a). The other 24 promises held |
| 4e718ec | 1110550 | Whole: 123 faults, 2,000,027 operations | 6 | **Failed** convergence and progress (b). The other 23 held |
| 4e718ec | 71001, 71002 | Colliding | 3 | Both **failed** (b) |
| d7954f4 | 71001 to 71003 | Colliding | 3 | Passed |
| 173061a | 825517 | Small, shares 1, 2 and 3 of 5 | 2 | Passed. The p99 while executors were killed was 194 ms for a read and 296 ms for a write: **over** the limits of 20 and 50, which are not judged |
| d7954f4 | 825517 | Small, shares 4 and 5 of 5 | 2 | Passed |
| d7954f4 | 274906 | The third check's overload, with 3 rounds in place of 10 | 2 | Passed: 228,346 refusals with 429, and a longest wait of 10.6 s |
| 90b8d61 | 71004 | `--only "fan out to colliding,fail 20%,lose an id" --rounds 2` | 4 | Passed |

A maintainer began the default run on 173061a, and replaced it within minutes by one on d7954f4, in shares. That had not ended when this was written.

## Scripts that are not in this repository

The reviews' cases each repeat one old bug. The others ran under `hence-check record`, and were judged by `hence-check judge`. Each seed is in brackets.

| Platform | Script | Result |
|---|---|---|
| 4e718ec | The 119 cases of b050f8b's bugs | 117 passed. Two, of late edits, cannot set themselves up under TLS; corrected copies passed |
| 4e718ec | The 25 cases of older bugs | Passed |
| 4e718ec | A leader is harmed while etcd is away, so that backups serve, and caches restart cold (61001) | Passed, 15 times |
| 4e718ec | Two members leave, and return whole, old or empty while newcomers copy slowly; then the third is harmed, or the power fails (62001) | Passed, 13 times |
| 4e718ec | 9 storms (63001), 16 pairs beside imports and drains, deploys or settings (64001), 13 needless recoveries (65001) | Passed |
| 4e718ec | Old registry (66001), name taken back (67001), blackouts (68001) | Passed |
| 4e718ec | Executors that die or hang at their start (49002) | Passed. An idle app woke within 10.7 s |
| 173061a | The 15 cases nearest to what had changed: recoveries, imports, guards and revocation | Passed |
| d7954f4 | 12 more harmed leaders without etcd (61002), 19 needless recoveries (65002) | Passed |
| 90b8d61 | The 9 cases of recoveries and missing tables | Passed |

Not run again: `scenario`, most of the longer scripts, and the second check's scripts for single promises. That `hence verify` finds a difference between two sound copies has still not been tried.
