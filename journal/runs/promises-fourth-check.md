# The promises, checked from outside a fourth time

Someone who wrote none of the code recorded what clients sent and got while real processes failed, and judged that against [the list of promises](../promises.md).
It follows [the third such check](promises-third-check.md), and tries what the earlier ones left out, above all two faults at once. It has no whole default run.
Every run is listed, some in one row. Each had a release build, two cores and its disks in memory, on a machine whose load average, over 32 cores, was 17 to 110 and mostly 45 to 80.
**No run lost a write, applied one twice or gave a wrong answer.** Three things failed.

## The failures, first seen on 8813138

**(a) A drain never ended while imports kept coming** (P61), in four of four tries, one with no fault at all. `hence status` waited for nothing. An import's commit raises every range's `handover`, and a former
replica is let go only a request limit after that, so imports that are closer together than the limit keep it for ever. They came every 8 s, and the limit was 10 s. That code was unchanged on 044fe25.
Later runs had a limit of 5 s, to get past this.

**(b) Machines whose executors die or hang at their start kept an app down**, beside a sound machine (P73, P55). With executors that were killed after 0.1 s, or frozen after 0.05 s, an idle app did not wake in 40 s, and
`hence status` waited for nothing. Killed at once, it woke after 26 s. Frozen at once, a running app's clients waited 19 s, until the fault ended. An executor that became ready cleared its agent's count of failures.
9e98394 is [the fix](../bugs/broken-agent-keeps-app-down.md). On 044fe25 the same run woke the app in all four forms, and the judge passed. But with executors frozen at once on two of three machines that took 15.04 s, so the script **failed** its limit of 15.

**(c) With 880 machines in the map switched off, service returned 15.7 s after a restart of everything**, and six clients waited over the 15 s allowed. Nodes spent about 6 s waiting for etcd, whose logs held 490 MB.
With 3,000 machines and short logs it took 14.9 and 10.5 s. That the rest is the controllers' 10 s of waiting for machines that they have not heard was an inference, which [the fix](../bugs/machines-that-are-off-delay-a-restart.md) bore out in part.

## `hence-check run` and `scenario`

"Small" is as in the third check.

| Platform | Run | Result |
|---|---|---|
| 8813138 | Seed 640913, small, shares 2, 3, 4 and 5 of 5 | Passed, with 102 faults. The p99 while executors were killed was 58 ms for a read and 153 ms for a write: **over** the limits of 20 and 50, which are not judged |
| 27a05ae | Seed 771203, `--rooms 2 --only "recover,fill all,restore etcd from,lose an id"` | Passed |
| 8813138 | `scenario failover --rounds 5`, and `--small` with and without `--stalls` | Passed. In the first one's 40 faults the longest write waited 184 ms, and in the others 296 ms |
| 8813138 | `scenario rollout` and `wake`; `--small storage`; `--small evening --rate 3000 --seconds 60` | Passed |

## Faults that `hence-check run` lacks

These scripts are not in this repository. All but those marked * ran under `hence-check record`, and were judged by `hence-check judge`. Each seed is in brackets.

**Pairs** harm two machines in two of 26 ways, for a few seconds, beside imports and a drain, a deploy or a change of settings. Among the ways are cuts, lost power, and slow, hung, full, failing, old, damaged and empty disks.
**Storms** lose two disks and harm several more machines, and half of them end with a loss of power everywhere. Some clusters had five machines with all roles, and some a node for each role.

| Platform | Script | Result |
|---|---|---|
| 8813138 | Role pauses (41001), long pauses (41002), slow cores (41003), name taken back with `--take-over` (41004), an agent whose program has gone * | Passed |
| 8813138 | 13 pairs (42001), 11 storms (43001), a drain with no fault (1) | The judge passed, but **failed** (a) |
| 8813138 | 95 pairs (42002 to 42004), 46 storms (43002 to 43004) | Passed |
| 8813138 | 67 pairs with stopped threads, no free files, deleted folders, closed ports or forgotten connections (50001, 50002) | Passed. A node that can open no file exits, and says why |
| 8813138 | 46 pairs of such half-broken machines, kept up for over 16 s (51001 to 51003) | Passed. The longest wait was 8.6 s, while two members dropped large packets |
| 8813138 | Executors that die or hang at their start (49002) | **Failed** (b) |
| 8813138 | Nodes move or swap addresses during another fault (45002) | Passed, 19 times. A first run (45001) ran out of addresses after 12, and was not judged |
| 8813138 | Both commands of recovery are run without need, while two machines are away (46001) | Passed, 21 times. Mostly they found nothing to do |
| 8813138 | Repair, removal, a purge and a drain amid endless deploys, imports and restarts (49003); new credentials (47001) | Passed |
| 8813138 | Twelve kinds of large, deep or ambiguous request; slow clients; floods of connections and of logs; each as a leader dies (44001) | Passed |
| 8813138 | Two nodes return with their folders from a trial copy of the cluster (49001, 49004) * | The fork was reported and nothing was served. The second run went on to `hence ledger recover`, and read the right values |
| 8813138 | 880 serving machines really join and are switched off, then faults (48001) | **Failed** (c) |
| 8813138 | 3,000 such machines are written into etcd (48002), and 6,400 ranges too (48003), then the same faults | Passed. The larger map had 1.7 MB, or 178 KB compressed. A first run was stopped, as the script had left the map's version behind |
| 27a05ae | 28 pairs (42005), 38 storms (43005, 43006), moves (45003), needless recovery (46002), the trial copy (49005) *, blackouts (41005), old registry (41006) | Passed. One `hence storage drain` gave up while no controller and no etcd answered |
| 044fe25 | 18 pairs (42006), 8 storms (43007) | Passed |
| 044fe25 | Executors that die or hang at their start (49002), after the fix | **Failed** narrowly (b) |

Not run again: `scenario bloat`, `gaps` and `shrink`, and the second check's scripts for single promises. That `hence verify` finds a difference between two sound copies has still not been tried.
