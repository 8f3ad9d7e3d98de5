# Performance of the first design

This was the performance page before the store, the cache and the serving path were rebuilt. "Now" and "since then" mean
the commits that it names. [Today's page](../../docs/internals/performance.md) has the current figures.

On 8 cores, with every role counted, data on disk and an executor killed every 20 s, Hence serves Murmurline's
evening mix at **27,000 requests a second** within the latency limits. That is about twice what hand-tuned Node
workers over replicated, synced Redis serve, on 72% of their CPU a request. **We aimed for three times the rate and
half the CPU, and missed both.** [Later work](#since-then) took a further 12% off the CPU, and
[raised the rate held in short steps](#the-top-rate-on-a-quiet-host) from 34,000 to 38,000, which no full run has confirmed.
The data here is small, which [flatters the result](#what-small-data-hides).

## Against the peer and the baseline

These figures come from the yardstick, an outside driver and checker that also holds the peer (`redis`), on its
`evening.json`: 25,000 users, 88% reads, 90 s. The limits are a p99 of 20 ms for reads and 50 ms for writes in
every 5 s window. Hence is commit `8e2f3c8` with default settings. Every run is listed; none that reached its audit had an anomaly.

| | Hence | The peer | [`baseline`](../baseline.md) |
|---|---|---|---|
| Highest rate within the limits | 27,331; 26,327; 29,252 | 12,843; 4,855; unfinished, at most 15,654 | not searched |
| At 16,000/s: CPU µs a request | 221; 247; 246 | 342; 344; 346 | 385 |
| Runs that kept the limits | 3 of 3 | 1 of 3 | 0 of 1 |
| Reads' median, ms | 3.3; 3.4; 3.4 | 4.2; 4.4; 4.1 | 2.1 |
| Reads' p99 | 8.4; 8.7; 9.1 | 15.2; 15.5; 17.5 | 16.1 |
| Writes' p99 | 14.3; 18.2; 18.9 | 39.3; 40.9; 43.4 | 24.0 |
| Visibility's p99 | 20.1; 21.7; 22.6 | 14.3; 15.2; 16.1 | 31.0 |
| Barriers' p99 | 85; 87; 87 | 30; 31; 32 | 87 |

The peer shows a write sooner, and hides a post in about a third of the time.

![Reads' latency against load](latency.svg)

The plot has every step and run of the searches and of the table ([the numbers](latency.csv)). A point under the line may
still have failed on writes. The point at 1,000 ms stands for requests that were never answered in time.

**How far to trust this.**

- The machine was a virtual one with 32 cores (AMD EPYC). Two runs went on at once, each with 8 cores for the system
  and 8 for the driver, and **they shared one disk**. Both systems ran on both halves, in mixed order rather than in strict turns.
- A search ends lower for every slow window, so it is noisy, and the peer's more so. Its 4,855 came after nine failed runs,
  several of them narrowly, at rates far below one that it kept elsewhere. Its third search was cut off for time after failing at 17,393.
  Against its best finished search Hence's median is 2.1 times; against the 16,000 that it once kept, 1.7 times.
- In two of Hence's searches the driver reported that its own lateness explained some failed steps.
- Our copy of the yardstick had one line changed, to log each step's latency.

## Since then

[Short cuts in QuickJS](../short-cuts-in-quickjs.md), and [calmer folds and longer naps](../what-limits-the-rate.md),
on the same kind of machine with the unchanged yardstick. The peer was not run again. No run that reached its audit had an anomaly.

| | Before (`6771e66`) | After |
|---|---|---|
| At 16,000/s: CPU µs a request | 266; 239; 232 | 230; 210; 204 |
| Reads' median, ms | 3.5; 3.4; 3.3 | 4.6; 4.5; 4.5 |
| Reads' p99 | 9.3; 8.7; 8.6 | 11.3; 10.9; 10.6 |
| Writes' p99 | 18.9; 17.1; 16.8 | 21.3; 18.9; 18.9 |
| Highest rate within the limits | unfinished, under 24,734; 25,829 | 29,794; 16,632 |
| Highest 10 s step that held | 33,929; 35,431 | 29,794; 38,638 |

- The runs at 16,000/s (`bf9274e`) were made in pairs, side by side. **They save 12% of the CPU, and cost reads a millisecond at
  the median and two at p99.** That is about 61% of the peer's earlier figure.
- The searches (`871e5d8`) took turns, new first. They do not settle whether the rate has risen; the ladders below were run for that. The host was busy: the virtual
  cores waited 78 and 498 s for it during the new program's searches, and 51 and 38 s during the old one's, against 10 s at most in the pairs.
- With 4 MB caches and half the requests rerouted, both programs at once on a busy development machine: 543, 468 and 451 µs before,
  and 514, 473 and 417 after. Reads' p99 was about a millisecond higher.
- Memory with 3,000 executors and the chain were not measured again.

### The top rate on a quiet host

`6771e66` and `1b94f50` took turns, old first, on two ladders of fixed rates, three times each. A step is the evening mix at one
rate, with an executor killed 5 s in. **At 38,000/s the new program kept the limits in six steps of six, and the old in one of six.**
No run had an anomaly, and the driver was never reported as the limit.

Each cell has the three runs in order. Latency is the p99 of the worst 5 s window, in ms; bold is over the limit.

| Requests/s | Reads, before | Reads, after | Writes, before | Writes, after | CPU µs, before | CPU µs, after |
|---|---|---|---|---|---|---|
| *20 s steps* | | | | | | |
| 22,000 | 13.5; 8.9; 8.9 | 11.1; 11.1; 11.5 | 28.7; 25.4; 36.3 | 18.2; 22.2; 28.7 | 220; 184; 188 | 168; 183; 169 |
| 26,000 | 11.1; 9.5; 9.6 | 12.7; 14.0; 12.0 | 17.1; 16.1; 16.1 | 22.6; 23.5; 26.5 | 192; 176; 179 | 163; 179; 161 |
| 30,000 | 10.4; 12.2; 9.8 | 12.5; 12.2; 11.5 | 17.5; 20.5; 16.5 | 20.1; 24.9; 18.2 | 184; 177; 162 | 154; 155; 139 |
| 34,000 | 11.8; 11.3; 11.5 | 12.5; 13.0; 13.8 | 22.6; 24.9; 20.1 | 20.9; 21.7; 22.2 | 180; 170; 166 | 143; 148; 142 |
| 38,000 | **41.8**; 17.1; **57.3** | 15.8; 18.5; 14.6 | **55.1**; 38.6; **60.8** | 31.6; 29.8; 26.5 | 174; 167; 167 | 150; 159; 147 |
| *15 s steps* | | | | | | |
| 38,000 | **1,010**; **376**; **167** | 14.0; 15.8; 17.5 | **1,010**; **391**; **181** | 26.5; 33.6; 26.0 | 187; 183; 167 | 151; 155; 165 |
| 42,000 | **145**; **157**; **44.3** | 16.8; **48.9**; **33.6** | **151**; **154**; **53.0** | 24.9; **57.3**; 41.8 | 169; 172; 163 | 146; 165; 168 |
| 46,000 | **229**; **85.2**; **164** | **581**; **59.6**; **30.4** | **234**; **92.2**; **174** | **581**; **65.8**; 37.8 | 162; 161; 157 | 161; 157; 146 |

- The highest rate that held every time went from 34,000 to 38,000: one rung, so the size of the gain is only roughly known.
  Up to 34,000 the old program is the quicker, by about 1.3 ms at reads' median.
- **A step is easier than the full 90 s run**, which has more kills and more folds. So the 27,000 at the top of this page stands,
  and these rates are not to be set against the peer's, which was not run.
- The host was quiet, and one cluster had the disk to itself, with 8 cores for the system and 24 for the driver. On the first ladder
  the virtual cores waited 0.6, 0.44 and 0.41 s for the host in the old program's runs, and 0.37, 0.89 and 0.57 in the new one's; on the
  second, 0.47, 1.3 and 0.36 against 0.78, 0.89 and 1.21. Which program suffers more on a busy host is still not known.
- Our copy of the yardstick had its search replaced by the ladder, which began with 10 unjudged seconds, at 22,000/s for the first and
  30,000 for the second. A run's steps share one cluster, with a rest of 2 s after one that failed.

## The goals

| Goal | Measured | |
|---|---|---|
| 3 times the peer's rate, on disk | 1.7 to 2.1 times | Missed |
| Half its CPU at 16,000/s | 72%, and since then about 61% | Missed |
| 1.5 times its rate on tmpfs ‡ | 33,299 against 7,815. The peer held 18,156 for a 10 s step, which would make it 1.8 times | Met, in one search each |
| At half load, p99 of 5 ms for reads and 15 for writes | At 16,000/s, a little over half: 8.4 to 9.1, and 14.3 to 18.9. Since then 10.6 to 11.3, and 18.9 to 21.3 | Missed |
| At half load, 50 ms for visibility and 250 for barriers | 23 and 87 at worst | Met |
| A storage node fails at 70% load: reads' p99 within 50 ms in every window † | At 22,000/s, the ledger's leader killed: 9.7 and 8.5 ms. Frozen: 21.1 and 6.8, with writes' p99 at 301 and 287 | Met |
| Small caches and half the requests rerouted: half the rate § | With 10 MB caches, reads' p99 was 21.7 ms at 15,000/s and 26 at 18,000 | Missed |
| One viral post: 80% of the rate § | At 30,000/s, with 80% of threads, replies and reactions on one post, the worst windows had 15.8 and 15.2 ms. Earlier, at 26,000/s, one run of two had collapsed into retries † | Met, in two runs |
| A ten-function chain in 1.5 ms † | Medians of 3.8, 3.0 and 3.1 ms | Missed |
| Causality costs under 10% | About 9% of CPU with warm caches and 6% with cold, [a lower bound](../what-causality-costs.md) | Not shown |

† `hence bench` on 8 cores of a development machine that had other work, for 15 s, at commit `d125961`. It then sent
no cold requests. The chain
is `scripts/chain` at `42ce437`, with 30 executors, while that machine was overloaded.

§ The yardstick at `bf9274e`, for 40 s with two kills and 5 posts a user, two runs at a time. Executors that miss often
have since been given shorter naps.

‡ The unchanged yardstick at `cc71bcf`, both systems at once on the development machine. The peer failed eight full
runs, most of them by a few milliseconds, so its figure is lower than it deserves.

## Where each microsecond goes

CPU µs a request from `scripts/measure`, with 25,000 users who follow 100 accounts each, at 16,000/s on 8 cores. The six
runs took turns on one cluster, each with new traffic and after pages had turned over.

| Role | No cold share | 5% cold |
|---|---|---|
| Executors | 155; 136; 149 | 162; 134; 139 |
| Gateways | 49; 42; 45 | 49; 41; 40 |
| Stores | 41; 26; 31 | 31; 25; 26 |
| Relays | 25; 20; 22 | 26; 20; 20 |
| Ledgers | 21; 17; 17 | 20; 16; 15 |
| Controllers and agents | 7; 6; 6 | 7; 6; 5 |
| **All** | **298; 245; 271** | **295; 241; 246** |
| Cache hits | 99.1 to 99.3% | 99.1 to 99.2% |

**With so few users the cold share changes nothing**: there are 1.6 for each request a second, against the target's 27, and all of
them are cached. Another cluster was loading data on the same machine and disk, so these are on the high side, and writes'
p99 was 34 to 84 ms.

The next table is older, from runs with no cold share on the development machine (†), each on a new cluster. The first two columns are the same run
made twice, and show what neighbours cost.

| Role | 16,000/s | The same, busier machine | 10 MB caches, half rerouted, 11,000/s |
|---|---|---|---|
| Executors | 115.0 | 150.5 | 184.1 |
| Gateways | 27.9 | 35.4 | 34.1 |
| Stores | 16.2 | 24.4 | 61.6 |
| Relays | 13.4 | 19.5 | 43.1 |
| Ledgers | 12.6 | 15.8 | 16.6 |
| Controllers and agents | 3.2 | 4.3 | 4.4 |
| **All** | **188.3** | **249.8** | **344.0** |
| Cache hits | 99.0% | 99.0% | 83.9% |

Those runs were before the short cuts. An executor's time was 46% QuickJS, 19% the cache and the host's reads, 11% copying and allocating, 11% JSON and the
runtime's calls, and 8% the kernel. A gateway's is three quarters kernel. Load makes a request cheaper, as each
wake-up serves more: at the earlier commit `135954c` it took 246 µs at 16,000/s and 161 at 44,000.

The journal has [each step of the tuning](../tuning.md), and both sides of
[pushing changes, the path of a miss and the tick](../pushes-misses-and-ticks.md).

## A store by itself

One store on a real disk, without the network, on a busy machine. [The journal](../sorted-runs.md) has the spread.

| | CPU µs | Disk |
|---|--:|--:|
| A post to 100 followers among 500,000 users, on all its stores, with full feeds | 233 | 45 KB written |
| A page of twenty 2 KB posts, cached | 150 to 180 | |
| The same, with a quarter of the files cached | 330 to 570 | 48 KB in 18 reads |
| The newest 25 of a feed, cached | 20 to 27 | |
| Loading 10 GB of 2 KB posts, for each | 15 | 3.3 bytes written for each stored |
| Putting a value of 42 KB, or of 1 MB | 72, or 1,500 | written once |

`cargo run --release -p hence-store --example costs -- posts 90` repeats the first. `pages 10000` and `large` repeat the others.

## What small data hides

- **99% of reads hit the executor's cache**, because 25,000 users fit in it. At 84% a request costs 1.8 times as much
  (above), and those misses still find the stores' data in memory. With 40 million users most pages will miss.
- **With 500,000 users a request took 466 µs** at 15,000/s, and 1,027 µs at 6,000/s with 40 caches of 32 MB. With stores
  that held four times their memory it took 1,410 µs, and 61 requests a second a core kept the limits. These are from an
  independent check of the first design, with new users in each run.
- **Pushing changes** saves 17% of CPU with warm caches, and nothing with cold ones.

So do not multiply 3,400 requests a second a core by a fleet's cores. [On a fleet](../fleet.md) has what was measured there.

## Repeating it

```sh
cargo build --release
scripts/measure -- --users 25000 --posts 4 --rate 16000             # latency, and CPU by role
FAULT=STOP scripts/measure -- --users 25000 --posts 4 --rate 22000  # or KILL
scripts/measure --cache-mb 10 --relay-cache-mb 10 -- --users 25000 --posts 4 --rate 11000 --reroute 0.5
scripts/measure -- --users 25000 --posts 4 --rate 26000 --viral-posts 1 --viral-share 0.8
scripts/chain GATEWAY_URL KEY                                       # on a cluster with 30 executors
```

`scripts/measure` starts a cluster on cores 0-7 and runs `hence bench`, which checks every answer, on cores 8-15.
[The benchmark](../../docs/internals/benchmark.md) says how to make a run like the target. Add `--cold 0` to compare with the figures marked †.
`hence bench find` searches for a running cluster's highest rate. With the yardstick, the first table is
`yardstick run --system hence --find --rate 24000` (the peer's searches began at 12,000) and `--rate 16000` without `--find`.
