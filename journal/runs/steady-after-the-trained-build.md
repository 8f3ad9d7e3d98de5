# `steady.json`, after ordered feeds and the trained build

**The goal of 60,000 requests a second on 8 cores was missed.** The cluster answers that many, but not within 20 and 50 ms. No run had a wrong answer.

Each run is the yardstick's, with default settings and the program that `cargo build --release` makes. The system had cores 0 to 7 of a virtual AMD EPYC, and an executor was killed every 20 s.

## In turns with 6e8331e6, at 37,800 a second

These ran on a machine that did nothing else.

| Turn | 6e8331e6: result | Reads' p99; writes', ms | CPU µs a request | GB | 1d2f293e: result | Reads' p99; writes', ms | CPU µs a request | GB |
|--:|---|--:|--:|--:|---|--:|--:|--:|
| 1 | Failed | Over 1% missed | 229 | 13.2 | Passed | 9.3; 22.6 | 151 | 11.3 |
| 2 | Failed | Over 1% of reads missed | 227 | 13.4 | Passed | 8.2; 20.9 | 144 | 11.3 |
| 3 | Failed | 35.6; 39.3 | 176 | 13.4 | Passed | 9.1; 22.6 | 151 | 11.3 |

The old build was overloaded in its first two runs, and its host kept it waiting in the first. Its third is the fairest to compare with, and by that a request is 14% cheaper.
[The trained build alone](../a-committed-profile.md) saved about that much under `hence bench`, and [ordered feeds](../ordered-feeds.md) saved some too. Why the two do not add up here was not found.

## Higher rates

These are one run each of 2e7d3853, with a fresh profile, on another machine. Neither the old build nor the peer took turns with them.

| Offered | Result | Answered | Reads' p99; writes', ms | The worst 5 s | CPU µs a request | GB |
|--:|---|--:|--:|--:|--:|--:|
| 48,000 | Failed, in 14 windows of 18 | 42,676 | Over 1% refused | Over 1% refused | 140 | 14.0 |
| 60,000 | Failed, in every window | 59,737 | 1,100; 1,070 | Over 1% refused | 117 | 17.8 |

**The run at 48,000 came second, and was the worse.** It refused 11% of its requests, in its first 15 s and its last 30, when a request took up to 266 µs. Its host took 0.83 cores on average, against 0.25 in the run at 60,000.
That is the likely cause, but it was not shown, and a fault of Hence is not ruled out. Four windows in a row kept the limits.

Other work took three cores on average during the run at 60,000, most of it before the timed part. Its best window had p99s of 36 and 56 ms, at 110 µs a request. From 45 s on a request grew dearer, up to 129 µs, and 25,497 were refused.

| At 60,000, µs a request | |
|---|--:|
| Executors | 38.7 |
| Gateways, with their clients' TCP | 30.9 |
| Stores: serving; merging; writing | 12.1; 6.9; 5.7 |
| Caches | 9.2 |
| Ledgers; relays; controllers | 5.9; 4.8; 2.0 |

The hand-written peer took 69 to 81 µs in earlier runs, at 47,000 to 61,000 a second. So 117 is 1.4 to 1.7 times that, where the goal is 1.5.

**What is left.** The cores were 88% busy at 60,000, so a request must come down to about 100 µs. Stores' merging and writing are a ninth of it, and runs on tmpfs with few users hide them.
Gateways take a quarter, which includes 3 to 4.5 µs for probes of their leases. No rate has been held for 30 minutes with full caches.

## After cheaper reads and stores

These are of ef8b8635, in turns with 6e8331e6 on a machine that did nothing else. Both could not run at the higher rate within the hour that it was lent for, so the costs are not like for like. No run had a wrong answer.

| In this order | Offered | Result | Reads' p99; writes', ms | CPU µs a request | GB | Seconds that the cores waited for their host |
|---|--:|---|--:|--:|--:|--:|
| 6e8331e6 | 28,000 | Failed 3 limits | 17.8; 26.5 | 200 | 9.9 | 1 |
| ef8b8635 | 48,000 | Failed 29 | 104; 148 | 131 | 14.1 | 110 |
| 6e8331e6 | 28,000 | Failed 4 | 17.8; 28.1 | 206 | 10.0 | 1 |
| ef8b8635 | 43,600 | Passed | 9.1; 22.2 | 133 | 12.9 | 8 |
| 6e8331e6 | 28,000 | Failed 3 | 16.5; 26.0 | 198 | 10.0 | 1 |
| ef8b8635 | 48,000 | Passed | 8.7; 21.3 | 118 | 13.9 | 1 |

So 48,000 a second can be held, and both runs that failed at that rate had a busy host. That does not prove the host to be the cause. No rate above 37,800 has two passes in three tries, and 60,000 was not tried again.
The hand-written peer took no turn. Against its earlier 69 to 81 µs, 118 is 1.5 to 1.7 times as much.
