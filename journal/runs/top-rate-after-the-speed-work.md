# The top rate after the first speed work

**No gain is shown.** We aimed for 1.4 times the top rate of 282b1eab, and b3d42d30 failed each run.

The yardstick ran `steady.json` on 8 cores of a quiet virtual machine. The two took turns, as plain release builds. Each went up a tenth after a pass, and down after a failure.

| Commit | Requests/s | Result | The run's p99, reads and writes, ms | CPU µs a request |
|---|--:|---|--:|--:|
| 282b1eab | 26,000 | Passed | 8.6; 18.9 | 211 |
| b3d42d30 | 36,400 | **Failed:** reads had 24.9 ms at 0 s | 11.8; 28.7 | 146 |
| 282b1eab | 28,600 | **Failed:** reads had 22.2 ms at 60 s | 10.9; 21.7 | 210 |
| b3d42d30 | 33,100 | **Failed:** writes had 53 ms at 50 s | 11.8; 30.4 | 156 |
| 282b1eab | 26,000 | Passed | 8.2; 18.5 | 207 |
| b3d42d30 | 30,100 | **Failed** twice: first, reads had 50.9 ms at 0 s | 10.6; 28.7 | 160 |

At about the same rate a request costs a quarter less, but writes' p99 is 7 ms higher. The failures do not grow with the rate, so they look like single stalls. They have not been traced.
The suspects are the division of a local cluster's cores, which changes with the load, and the making of huge pages.
