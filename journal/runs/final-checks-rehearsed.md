# The last checks, run once early

Each ran once, on a host that had other work too.

| Check | Commit | Result |
|---|---|---|
| 280 independent cases, with the 142 that fail at 929ce747, and 25 older ones | 756760ff, release, with `HENCE_PLAIN_HTTP=true` | All passed |
| The whole `hence-check run --seed 7`, in four shares | d6edc986, development build | Passed, with 1.48 million operations. With executors killed, p99 was 338 ms for reads and 1,015 for writes, against 20 and 50. Calls waited 25 s in "return from images as cuts shift" |
| The check under overload, with "jump all wall clocks" | Development builds | **Failed** two of three: the longest waits were 24, 7 and 17 s |
| `scripts/test` | d6edc986 | Passed, in 12 minutes |
| `scripts/test`, in a fresh clone | db0d5d56 | **Failed** one test, as below |

The 10,000 unused seeds, the twenty further faults and the whole check under overload were not run.

## Failures

- `--focus growth`, seed 120: [a growth stalled a restore](../bugs/growth-stalls-a-restore.md).
- `--focus clears`, seed 11: [a late edit undid an abort](../bugs/late-edit-undid-an-abort.md).
- `a_long_guarded_run_ends_only_once_beside_quick_ones` was wrong. It timed one call to choose a number of lookups, whose pace varies sevenfold. So its run could end before the 0.6 s at which a run reserves.
  Beside the simulation, 4,000 lookups failed 11 of 58 times, each with a first run of under 0.6 s. It now always makes 16,000, the most that it ever did, which failed none of 20.

## Untraced

- Under pauses of up to 3 s, one independent soak saw a guarded window emptied early. One call saw the last window's entry, and one expiry too many stayed listed. All were before 507fedf2.
- A controller on an empty disk once exited as replaced, under repeated power cuts. [One way to that](../bugs/twice-emptied-node-exits.md) has since been found.
- A deletion of lost ids that has no room to replay leaves them unreadable, while `hence storage lost` lists none. It has [since been fixed](../bugs/deletion-without-room-lists-nothing.md).

## What the fixes cost

`steady.json` ran in turns on release builds, with the cluster on 8 cores and the driver on 24. The search lowered the rate after a failure. No answer was wrong.

| Commit | Requests/s | Limits missed | p99 of reads and writes, ms | CPU a request, µs | MB | The host kept cores waiting, s |
|---|--:|--:|--:|--:|--:|--:|
| 929ce747 | 37,800 | 28 | Unanswered | 229 | 11,192 | 458 |
| 9e2c5fa9 | 37,800 | 36 | Unanswered | 210 | 13,276 | 534 |
| 929ce747 | 34,400 | 0 | 9.5, 22.6 | 172 | 10,477 | 3 |
| 9e2c5fa9 | 34,400 | 19 | 33.6, 40.1 | 189 | 12,372 | 51 |
| 929ce747 | 37,800 | 0 | 10, 23 | 160 | 11,275 | 4 |
| 9e2c5fa9 | 31,200 | 21 | 40.9, 45.2 | 213 | 11,318 | 184 |

The new code had no quiet run, so [the last comparison](independent-cases-after-their-fixes.md#what-the-fixes-cost) of CPU is the better one. It takes 18% more memory, much of it for [Murmurline's whole inboxes](../bugs/murmurline-deletions-and-pages.md).

In single runs, the fixes to expiries cut the rate of calls that each date 1,000 keys by 60%, and telling the controllers of each batch took them from 5.8% of a core to 6.9% at 750 writes a second.
