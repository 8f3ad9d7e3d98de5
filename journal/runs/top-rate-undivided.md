# The top rate with undivided cores

**On `steady.json` the trained build passed at 40,000 requests/s, 1.54 times 282b1eab's 26,000.** The floor was 1.4. The goal of twice was missed, and on `evening.json` the plain build has 1.27 times.
[What was changed](../stalls-near-the-top-rate.md) is in its own entry.

The yardstick was unchanged, with 8 cores for the system and 24 for itself. The systems took turns, and went up a tenth after a pass and down after a failure. Each workload had one virtual machine.
These are all the runs, in order. **No rate was passed twice**, as the yardstick's rule asks. No run had an anomaly. The last column is how long the machine's cores waited for its host: over 15 s, that was not quiet.

| `steady.json` | Requests/s | Result | p99 of reads; of writes, ms | Reads' p99 at 0 s; in the worst other window | CPU µs | MB | Waited, s |
|---|--:|---|--:|--:|--:|--:|--:|
| 282b1eab | 26,000 | **Failed** in every window | 48.9; 43.4 | 80; refusals | 246 | 7,916 | **508** |
| 3bda2d22, trained | 36,400 | Passed | 8.2; 19.7 | 18.2; 8.9 | 164 | 10,999 | **38** |
| 282b1eab | 23,600 | Passed | 7.0; 17.5 | 7.8; 7.6 | 215 | 7,293 | **33** |
| 3bda2d22, trained | 40,000 | Passed | 7.3; 18.9 | 17.5; 7.6 | 138 | 11,756 | 1 |
| 282b1eab | 26,000 | Passed | 8.6; 19.3 | 11.1; 13.8 | 212 | 7,916 | 1 |
| 3bda2d22, trained | 44,000 | **Failed** at 0, 40 and 85 s | 15.5; 28.7 | 31; 27 | 147 | 12,913 | 3 |

282b1eab was not tried at 28,600 here. It [failed there on another host](top-rate-after-the-speed-work.md), and a pass would make the ratio 1.40. The plain build of 3bda2d22 was not run on this workload, nor was Redis.
The first window passes narrowly, because the driver starts late. That Hence now has fewer threads for it to read may have decided those two passes.

| `evening.json`, plain builds | Requests/s | Result | p99 of reads; of writes, ms | CPU µs | MB | Waited, s |
|---|--:|---|--:|--:|--:|--:|
| 282b1eab | 38,000 | Passed | 12.5; 24.0 | 169 | 2,247 | 1 |
| 3bda2d22 | 53,000 | **Failed** 11 limits | 28.1; 37.8 | 131 | 2,969 | 1 |
| Redis | 16,400 | Passed | 11.3; 31.6 | 326 | 4,184 | 1 |
| 282b1eab | 41,800 | **Failed:** reads had 22.2 ms at 60 s | 14.6; 24.9 | 159 | 2,314 | 0 |
| 3bda2d22 | 48,200 | Passed | 10.6; 23.5 | 132 | 2,705 | 1 |
| 282b1eab | 38,000 | **Failed** throughout | Missed | 237 | 2,201 | **526** |
| 3bda2d22 | 53,000 | **Failed** throughout | Missed | 160 | 2,676 | **336** |

[Earlier](top-rates-on-one-machine.md), Redis passed twice at 18,000 and failed twice at 19,800, at 315 to 318 µs. On `steady.json` it has passed at 7,700 and failed at 9,000, and at 10,000 it took 12.2 GB where Hence took 3.3.
