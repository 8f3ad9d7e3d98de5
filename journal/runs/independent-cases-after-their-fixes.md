# The independent cases, after their fixes

Each case ran once, on a debug build of e2c2368d with `HENCE_PLAIN_HTTP=true`.

| Cases | Passed | The rest |
|---|---|---|
| The 84 losses, leaks and wrong answers of 929ce747 | 84 | |
| Its 58 hangs and other bugs | 56 | A small import still leaves a hole in a backup. The timer's case cannot set itself up, as `hence storage delete` refuses it |
| 43 that were found in the fixes and beside them | 35 | Eight are known issues |

## Failed runs

- At 2d3e81c0, seeds 1515 and `sends` 12 failed liveness, as controllers withheld the date. 55faa8e9 mended that.
- At dc62f6df, 11 tests failed on a crowded host whose disk filled. Five name the disk, and three more that use etcd probably met it too. Two were faults of their tests, and one was the rate limit's.
- At 8918b076, three failed on as crowded a host. One was the rate limit's again, which has passed since e8a13322. In two, a long call outlasted its 30 s, and those tests now run apart from other clusters.
- At 9ca7ca42, `a_function_that_breaks_a_limit…` failed again, though it ran apart. Both times two of three executors exited with status 0 and were replaced, so the timeout was not the cause. It is untraced.
- `an_operator_sees_what_is_lost…` and `an_unfinished_deletion_holds…` each failed once. No log was kept, and they are untraced.
- With other seeds than their own, `a_step_from_no_executors…` failed 8 of 42 and `caches_fill_while…` 3 of 42.

`scripts/test` passed in a fresh clone of e2c2368d, in 13 minutes.

## What the fixes cost

`steady.json` ran in turns on release builds, with the cluster on 8 cores and the driver on 24. The search lowered the rate after a failure. c1850607 lacks the later fixes to jobs and expiries.

| Commit | Requests/s | Limits missed | p99 of reads and writes, ms | CPU a request, µs |
|---|--:|--:|--:|--:|
| 929ce747 | 37,800 | 1 | 9.6, 23.5 | 161 |
| c1850607 | 37,800 | 38 | 127, 78.7 | 198 |
| 929ce747 | 34,400 | 0 | 7.5, 20.5 | 158 |
| c1850607 | 34,400 | 13 | 22.6, 32.3 | 179 |
| 929ce747, on a busy host | 37,800 | 11 | 69.9, 49.9 | 166 |
| c1850607 | 31,200 | 11 | 22.2, 32.3 | 193 |

At equal rates a request took 13% and 23% more CPU, and the cluster a fifth more memory. The new code passed at no rate that was tried.
Which fix is to blame was not measured. One suspect is that Murmurline's timelines now read 200 entries of an inbox, where they read 25.
