# The baseline

The tag `baseline` (`0334c3c`) is the first commit that served Murmurline. These are its two runs of the
yardstick's `evening.json`, on 8 cores of a virtual AMD EPYC with data on disk. Other clusters were being measured on
16 other cores, with their data in memory.

| Requests a second | 4,000 | 16,000 |
|---|---|---|
| Verdict | Pass | Fail: reads' p99 was 26 and 20.1 ms in two windows |
| Anomalies | None | None |
| CPU µs a request | 777.8 | 384.9 |
| Reads, median and p99, ms | 1.69, 7.17 | 2.06, 16.1 |
| Writes | 3.44, 13.0 | 5.32, 24.0 |
| Barriers | 64.5, 88.6 | 55.1, 86.9 |
| Visibility | 8.4, 20.9 | 9.45, 31.0 |

We had budgeted 100 µs. Four times the load took only twice the CPU (3.1 cores, then 6.2), so much of the cost was
in waking up rather than in the work. [tuning](tuning.md) starts from there.
