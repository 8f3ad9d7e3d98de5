# The top rate with pinned executors

**On `steady.json` the trained build passed at 44,000 requests/s, 1.54 times 282b1eab's 28,600.** The floor was 1.4, and the goal of twice was missed.
At 48,400, or 1.69 times, it passed one try of three. **No one rate was passed twice**, as the yardstick's rule asks: 44,000 was tried only once.
On `evening.json` it passed at 53,000, and 282b1eab at 38,000. [What was changed](../a-flat-profile.md) is in its own entry.

The yardstick was unchanged, with 8 cores for the system and 24 for itself, on one virtual machine, and for the last two rows on another. 1accc627 was built by `scripts/release`, and the others by `cargo build --release`, each with its own Murmurline.
These are all the runs, in order. No run had an anomaly. The last column is how long the machine's cores waited for its host: over 15 s, that was not quiet.

| | Workload | Requests/s | Result | p99 of reads; of writes, ms | Reads' p99 at 0 s; in the worst other window | CPU µs | MB | Waited, s |
|---|---|--:|---|--:|--:|--:|--:|--:|
| 1accc627 | steady | 44,000 | Passed | 8.4; 20.5 | 9.8; 10 | 127 | 12,826 | **15.04** |
| 282b1eab | steady | 28,600 | Passed | 10.4; 20.9 | 11.1; 14.9 | 215 | 8,728 | 1 |
| 1accc627 | steady | 48,400 | Passed | 9.6; 21.7 | 9.5; 13.2 | 123 | 13,887 | 2 |
| 282b1eab | steady | 31,500 | **Failed** at 0 and 80 s | 14.0; 24.5 | 24.5; 20.5 | 204 | 9,203 | 2 |
| 1accc627 | steady | 48,400 | **Failed** at 0 and 75 s | 14.3; 27.5 | 39.3; 21.3 | 131 | 13,922 | 3, with the next two |
| 1accc627 | evening | 53,000 | Passed | 12.5; 24.9 | 6.4; 19.3 | 114 | 2,981 | |
| 282b1eab | evening | 38,000 | Passed | 9.5; 20.5 | 9.8; 10.6 | 165 | 2,125 | |
| 1accc627 | steady | 48,400 | **Failed** at 0 s, for which the yardstick blamed its driver | 10.6; 23.0 | 22.6; 13 | 126 | 13,961 | 2, with the next |
| 0334c3c, the first version | evening | 31,000 | **Failed** four limits | 16.1; 26.0 | 6.8; 40.1 | 242 | 5,153 | |

This host was kinder to 282b1eab than [the last](top-rate-undivided.md), where it was tried only up to 26,000. On `evening.json` it had room left and was not tried higher, so 1.39 times probably flatters.
There was no time for the plain build of 1accc627, for Redis, or to find a rate that the first version passes.

| CPU µs a request, on `steady.json` | Executor | Gateway | Store, with folds | Cache | Relay | Ledger | Controller |
|---|--:|--:|--:|--:|--:|--:|--:|
| 282b1eab at 28,600 | 97.5 | 42.5 | 28.1 | 20.8 | 11.7 | 8.6 | 3.9 |
| 1accc627 at 48,400, as it passed | 51.3 | 31.8 | 15.8 | 10.2 | 4.9 | 4.5 | 2.4 |

Functions are [two thirds of an executor](../a-flat-profile.md#where-an-executors-time-goes) in a smaller run. That would be about 34 µs here, against a floor of 24. The gateway has gained least.
