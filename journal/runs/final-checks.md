# The last checks of the fixes

Each ran once, on a release build of fc4c01c6, on a few cores of a host that ran the others too. The program has had one change since: [when a restored label is written](../bugs/old-last-copy.md).

| Check | Result |
|---|---|
| 280 independent cases, with the 142 that fail at 929ce747, and `HENCE_PLAIN_HTTP=true` | All passed |
| 25 older cases | All passed |
| [An independent record](promises-at-fc4c01c6.md), held against the promises | 19 of 22 runs passed, and scripts found three bugs |
| `hence-check run --seed 11`, 158 faults in four shares | 1.41 million operations. One share **failed**: A |
| The same with `--rooms 32 --pause-ms 2` | 4.90 million operations. Two shares **failed** progress: B. The other 31 promises held |
| 20 further scenarios of faults | Two **failed**: C and D. All had passed at e4783596 |
| 10,000 unused seeds from 43000000: 8,000 plain, and 2,000 over twelve series | Two **failed**: E and F |
| Folders, a backup and an export of 929ce747, and folders of 282b1eab (`stored::`) | Passed, as did the record's upgrade under load |
| `scripts/demo`, in a fresh clone | Passed |
| `scripts/test`, in a fresh clone | **Failed** one test: G. At e04a5768 it **failed** at a later step: H |

## Failures

- **A. The check's own.** After "fill all disks" it could not unmount a disk, as that was busy. By reading, a command that another thread was starting had it open. It now unmounts lazily, and that fault then passed.
- **B. [A known issue](../bugs/copies-took-a-retrys-turn.md).** Eleven calls waited too long after a restore, and five after caches were frozen. Those that were shown were last told 429.
- **C. With `--recover-after-s`, a ledger did not go on from one member's own disk and another's old image.** It went on once the third was back, and lost nothing.
  The image was taken 2 s after a machine's return, so it was probably from before the last epoch, and then [does not count](../../docs/operate/full-restart.md). The logs were not kept.
- **D. [A sound disk was taken for a copy](../bugs/sound-disk-taken-for-a-copy.md).** It is open.
- **E. `jobs` 43000047: jobs were overdue.** Nine of 13 clocks disagreed, and the date swung by two hours, which is [a known issue](final-seeds-and-scale.md#the-failures).
- **F. 43006923:** controllers [took etcd for a restored one](../bugs/registry-stops-in-a-cold-start.md). It is open.
- **G. `long_jobs_do_not_time_each_other_out`.** A job of 0.3 s took 5.3. The seeds ran beside it at idle priority, but in a scheduling group of their own, and such a process was seen to take half of a busy core.
  The test failed in the same way beside 30 busy loops on two cores, and passed three of three without them. It is unchanged.
- **H. The scenario `bloat` wanted a median token of under 64 characters.** That allowed one reference and not two, until [tokens named a frontier](../bugs/token-from-within-a-reservation.md) and all grew by 11. It now allows 71, which is again just one reference. The limit of 256 stays.

With executors killed, the check's p99 was 105 ms for reads and 286 for writes, against limits of 20 and 50.

## Unused seeds before that

| Commit | Seeds | Failed |
|---|--:|---|
| e4783596 | 4,800 | One: [a 200 with nothing saved](../bugs/job-admitted-twice.md), since fixed |
| 15dd581e | 4,600 | Four: [a timer's period ran twice](../bugs/clock-jump-stopped-timers.md), [tries starved a large read](../bugs/retries-starve-a-large-read.md), and jobs were late in two while most clocks disagreed |

## What the fixes cost

`steady.json` ran in turns on plain release builds, with the cluster on 8 cores and the driver on 24. The rate went up a tenth after a pass, and down after a failure. No answer was wrong.

| Commit | Requests/s | Limits missed | p99 of reads and writes, ms | CPU a request, µs | MB | The host kept cores waiting, s |
|---|--:|--:|--:|--:|--:|--:|
| 929ce747 | 37,800 | 0 | 11.5, 24.9 | 165 | 11,212 | 6 |
| fc4c01c6 | 37,800 | 20 | 48, 47 | 185 | 13,352 | 10 |
| 929ce747 | 41,600 | 3 | 17.8, 31 | 156 | 12,265 | 32 |
| fc4c01c6 | 34,400 | 21 | 39.3, 45.2 | 197 | 12,332 | 10 |
| 929ce747 | 37,800 | 0 | 12.2, 26 | 163 | 11,191 | 5 |
| fc4c01c6 | 31,200 | 14 | 24.9, 33.6 | 197 | 11,315 | 2 |

At 37,800 a request takes 12% more CPU, and the cluster 19% more memory. **The fixed code missed its limits at every rate that was tried, on a quiet host too,** so its top rate is under 31,200.
Which fixes are to blame was not measured. The suspects are [Murmurline's whole inboxes](../bugs/murmurline-deletions-and-pages.md), and [telling the controllers of each batch](../bugs/old-last-copy.md).
