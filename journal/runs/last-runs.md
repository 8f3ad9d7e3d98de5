# The last runs

No node's code has changed since c746db1. All these ran on one machine of 32 cores, which other work kept busy.

| Run | Commit | Result |
|---|---|---|
| `scripts/demo`, in a fresh clone | 5609af4 | Passed |
| `scripts/test`, in a fresh clone, on 11 cores | 36ba897 | Passed in 22 minutes |
| The same on 14 cores | edfa7e3 | Passed in 17 minutes |
| The same on 12 cores | e5d15a3 | Passed in 19 minutes |
| The same on 4 cores | edfa7e3 | Passed in 31 minutes |
| The reviews' 119 scripts for the bugs of b050f8b | 36ba897, c746db1 | 117 passed each time. Two, for late edits, cannot set themselves up now that nodes use TLS |
| The 25 scripts for older bugs | c746db1 | All passed |
| Unused seeds of the simulation | c746db1 | [One of 22,000 failed](simulation.md#with-real-losses), by a delay. The aim of 100,000 was not reached |
| `hence-check run --seed 1110550`, on 6 cores | c746db1 | **Failed convergence:** three times `hence verify` passed only after 11.0 to 12.1 s, of the 10 allowed. The other 24 promises held over 1,681,663 operations. The cause was not traced; the test command ran beside it. It was not run again |

The three scenarios of scale ran only in their small forms.
