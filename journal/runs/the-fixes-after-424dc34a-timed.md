# What the fixes after 424dc34a cost in speed

Murmurline's steady load ran at 20,000 requests a second, with the cluster on 8 cores and an independent driver on 24 others. The two commits took turns on a machine that ran nothing else.
29652bc4 has the main fixes, but not the repairs of [the testers' later finds](the-fixes-after-424dc34a-attacked.md).

| Run | Commit | p99 of reads and writes, ms | CPU a request, µs | Memory, MB | Time that the machine waited for its host, s |
|---|---|---|---|---|---|
| 1 | 424dc34a | 5.9, 16.8 | 156 | 6,643 | 6 |
| 2 | 29652bc4 | 5.8, 16.5 | 159 | 6,703 | 1 |
| 3 | 424dc34a | 5.3, 15.8 | 139 | 6,734 | 1 |
| 4 | 29652bc4 | 5.3, 15.5 | 143 | 6,644 | 1 |
| 5 | 424dc34a | 6.0, 16.8 | 166 | 6,596 | 12 |
| 6 | 29652bc4 | 7.2, 19.3 | 177 | 6,678 | 490 |

Every run passed, with no wrong answer. The median CPU a request rose by 1.9%, which is inside the spread of 424dc34a's own runs. But it was higher in all three pairs, by 1.9%, 2.9% and 7.1%, so a small cost is likely.

The top rate was not measured. The profile that guides the release build was not trained again.
