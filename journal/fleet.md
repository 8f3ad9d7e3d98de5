# On a fleet

Murmurline ran on 12, 50 and 200 separate machines in three failure domains, with etcd and mutual TLS. **On 200, with
3,000 executors and every fault below, all 23 promises were kept.** That was before the store, the caches and flow control were rebuilt,
and before reviews found [a hundred bugs](.) that those faults do not reach. Nothing on this page has been run again since. The cost of a request stays nearly flat as the fleet
grows. It is still over twice what we aimed for.

**Every rate, latency and cost on this page is flattered**, and none has been measured again with [today's benchmark](../docs/internals/benchmark.md).
Users followed 30 accounts and not 100. Each run replayed the users of the last, so they were cached; on one machine,
new users cost 46% more CPU than replayed ones. No request was cold, so the archive was hardly read. There were 7.5 users for each
request a second at the top rate, against the target's 27, and steps were 15 s where pages took five minutes to turn over.

| Goal | Measured | |
|---|---|---|
| 200 machines, 3,000 executors and faults at 70% of peak, with every promise kept | 72,800 requests/s; 23 of 23 | Met |
| 1M users and 60M keys | 1,020,000 users, 65,638,689 keys, most of which were never read | Met |
| p99 of 50 ms for reads, 100 for writes and 250 for visibility | Up to 136,000 requests/s with 300 executors, and 104,000 with 3,000. Not through the faults | Met, with replayed users and 30 follows |
| Requests a core at 200 machines at least 80% of those at 12 | With 2 executors a machine, 687 against 680: 101% | Met |
| | With 23, 520 against 717: 73% | **Missed** |
| 1,500 requests/s a core | 687, with replayed users and 30 follows | **Missed** |
| Keys of 42 KB, and more in each store than its memory | 6.3 GB on machines of 4 GiB, on earlier code | Met |

Everything here was measured, once, except for [the capacity model](#capacity-model-extrapolated). This is the second
attempt. [The first](#runs-that-failed) reached 328 requests/s a core outside the limits, and broke the promise of progress.
What changed is in the journal: [hubs and local routing](hubs.md), [a quiet fleet](a-quiet-fleet.md)
and [overload](overload-on-a-fleet.md).

## The set-up

Each machine is a VM with one core and 4 GiB. They differ in speed by a factor of two or more, and so does one draw of
machines from the next. Their traffic goes through a tunnel that runs on that core, so a packet costs more than most of what
Hence does with it. From about 60% busy a machine also loses time to its host, in stalls.

| Machines | Gateway, executors and hub | Relay | Store | Ledger | Controller and etcd | Ledgers | Users | Posts each | Drivers | Commit |
|---|---|---|---|---|---|---|---|---|---|---|
| 12 | 9 | 3 | with relays | with relays | shared | 1 | 61,200 | 56 | 2 | `3d14387`, `fa754c9` |
| 50 | 32 | 6 | 6 | 6 | shared | 2 | 255,000 | 4 | 4 | `e9080fb` with `86b8caa` |
| 200 | 132 | 27 | 21 | 15 | 5 | 15 | 1,020,000 | 56 | 18 | `3d14387`, `fa754c9` |

Drivers had two-core machines of their own, and spoke plain HTTP. Each played a load balancer in front of a share of the
gateways: it kept a user on one gateway, gave less to busy ones, and passed over any that was down. The first attempt's drivers
did none of that. Users follow 30 accounts where the default is 100, and old posts are 40 bytes, so pages are cheaper
than on one machine. Every request is one function call.

One script, [`deploy/machine`](../deploy/machine), is run on each machine. See [Operating](../docs/operate/many-machines.md).

```sh
hence init --dir prod --registry etcds://... --ledgers 15 --routing local --tick-ms 80 --suspect-after-ms 600 \
  --lease-ms 1800 --repair-after-s 35 --cache-mb 64 --store-memory-mb 1536
deploy/machine prod DATA ZONE ADDRESS gateway,executor --coalesce-us 2000
deploy/machine prod DATA ZONE ADDRESS relay --coalesce-us 3000     # likewise store; ledger and etcd,controller take none
hence scale murmurline --min 3000 --max 3000

data="--users 1020000 --posts 56 --follows 30 --archive-bytes 40"   # on driver I of 18:
hence bench load --url ... --key ... --driver I/18 $data            # 325 s
hence bench run  --url ... --key ... --driver I/18 $data --rate 72800 --seconds 380 --warm-up 40 \
  --connections 8192 --start-at UNIX_TIME --out I.json
hence bench merge *.json --windows --read-ms 50 --write-ms 100 --visibility-ms 250
```

These settings trade time for packets: others see a post after 75 ms, and **a barrier takes 1.3 s**. At 50 machines the lease was
the default, and the tick was 40 ms up to the last two steps and the faults.

## Faults on 200 machines

At `fa754c9`. The load was 70% of 104,000, the highest rate that had kept the limits with 3,000 executors. It began 40 s
before the clock did, on a fleet that had just been restarted, and about a million requests were refused in that warm-up. 380 executors were killed, one a second. `hence-check record`
drove two more apps at the same time.

![p99, answers and executors through the faults](fleet-events.svg)

| From | Event | Reads' p99 | Writes' p99 | Time to converge |
|---|---|---|---|---|
| 0 s | Kills only; caches still filling | 125 falling to 55 ms | 38 to 74 ms | |
| 23 s | A store and a ledger machine are destroyed | 59 ms | 676 ms | Ranges had three copies after 79 s, of which 35 are `--repair-after-s` |
| 30 s | Kills, that repair, and then `hence verify` | 31 to 53 ms | 27 to 110 ms | |
| 205 s | A domain is cut off: 66 machines, two controllers among them. Clients reach both sides | 2.9 s, with 36% of requests refused | 3.5 s | |
| 210 s | The cut goes on | 183 to 610 ms, with refusals falling from 10% to 1% | 93 to 293 ms | |
| 236 s | It is healed | 508 falling to 51 ms | 561 falling to 42 ms | A verify begun after 3.9 s passed. Refusals had ended after 14 s, and p99 was within the limits after 44 s |
| 305 s | 3,000 executors shrink to 300 in a minute | 50 to 162 ms | 40 to 105 ms | No request was refused |

The ranges are of 5 s windows, and where requests were refused p99 is of the rest. Refusals were 429s, all between 205 and 250 s:
242,552 in all. One fault was not planned: four serving machines stayed cut off until about 275 s, through a failure of the test network.

- `hence bench` found no wrong answer in 27.4M, left no request unanswered, and audited 35,865 posts.
- `hence-check judge` passed all 23 promises on 312,965 operations. Its longest waits were in the cut: 1.6 s for a read, 1.7 s for a
  write and 2.9 s for a barrier.
- Under this load `hence verify` takes 44 to 84 s, which is longer than the stores' history. So it compared the ledgers and its first
  ranges as they were 3.9 s after the healing, but may have compared later ranges at later snapshots. It now
  [keeps to one](../docs/operate/verifying.md).

We think that what a cut costs is mostly cold caches: a third of the users arrive at machines that have never seen them, as a third
of the relays and stores go. The same faults on 50 machines, with 672 executors at 22,400 requests/s, had no wrong answer and no refusal.
Reads' p99 was 506 ms in the cut's first 5 s, and 43 to 65 ms for the rest of it. That run passed the check as it then stood. But its verify
passed only at the second try, 8.4 s after the healing, which the check [now](../docs/internals/checking.md#on-separate-machines) counts as too late.

## Load and cost at each size

![Latency against load at each size](fleet-load.svg)

Each step is 15 s, after 12 to 35 s of warming, with replayed users, 30 follows each, and no executor killed. The plot leaves out steps that began on cold caches, and those in
which the drivers fell far behind; they are [below](#runs-that-failed).

| Machines | Executors | Highest rate within the limits | A core | Reads' p99 | Writes' p99 | The next step up |
|---|---|---|---|---|---|---|
| 12 | 20 | 8,160 | 680 | 49.9 ms | 75 ms | 9,600: reads 57 ms |
| 50 | 64 | 28,000 | 560 | 24 ms | 31 ms | 34,000: reads 334 ms. The two ledgers' leaders were too few |
| 198 | 300 | 136,000 | 687 | 49 ms | 41 ms | 150,000: reads 58 ms, writes 220 ms |
| 12 | 205 | 8,600 | 717 | 27 ms | 46 ms | 9,600: reads 125 ms |
| 50 | 672 | 20,000 | 400 | 18 ms | 25 ms | 28,000 and 32,000: over in one window each, when our meter started, and 25 ms in the rest |
| 200 | 3,000 | 104,000 | 520 | 42 ms | 33 ms | 124,000: reads 91 ms |

For each request, by kind of machine: **µs of busy machine** (of which in Hence's and etcd's own processes), packets in and
out, and bytes sent. Then the memory of the largest such machine.

| | 12 at 8,160/s | 50 at 28,000/s | 198 at 136,000/s | 200 at 104,000/s, 3,000 executors |
|---|---|---|---|---|
| Serving | **385** (184), 3.5, 4,170; 402 MB | **495** (276), 3.8, 4,383; 548 MB | **479** (277), 3.5, 5,248; 980 MB | **629** (402), 3.5, 4,831; 1,321 MB |
| Relay | with stores | **82** (21), 1.5, 555; 684 MB | **122** (36), 1.7, 793; 2,099 MB | **121** (32), 1.9, 742; 1,330 MB |
| Store | **220** (96), 1.5, 373; 1,510 MB | **59** (31), 0.5, 164; 1,163 MB | **81** (34), 0.8, 187; 933 MB | **80** (32), 0.9, 145; 1,259 MB |
| Ledger | with stores | **45** (12), 0.5, 163; 53 MB | **50** (11), 0.7, 388; 163 MB | **57** (12), 0.9, 396; 155 MB |
| Controller | shared | shared | **9** (2), 0.1, 4; 190 MB | **11** (2), 0.1, 5; 150 MB |
| All: µs, packets | **604**, 5.0 | **681**, 6.2 | **742**, 6.9 | **898**, 7.3 |
| In the first attempt | 534, 5.8 | 1,123, 11.4 | 2,430, 18.8 | 5,334, 39.5 |
| Keys asked of hubs, relays, stores | 1.7, 1.4, 0.8 | 3.7, 3.0, 1.6 | 8.2, 3.0, 1.5 | 10.7, 2.7, 1.3 |
| Messages from hubs, relays, stores, ledgers | 0.7, 0.5, 0.2, 0.2 | 1.1, 0.9, 0.4, 0.2 | 1.3, 1.1, 0.6, 0.3 | 1.4, 0.9, 0.5, 0.3 |

**What limits it.** Hence's own processes take 360 µs a request, which would be 2,800 requests/s a core. The tunnel, the kernel's own
threads and the host take as much again. And the fleet is only half busy when it reaches the limits, because the slowest relays and
stores are then stalling: the median store was 53% busy and the worst 100%. Serving machines are weighed by their load, and storage is not.

| Product | State |
|---|---|
| Gateways × executors | Gone with local routing: a serving machine has about 3.5 packets a request at every size |
| Executors × ticks | Off the network with hubs. Twenty-three executors on a core still cost 150 µs a request more than two |
| Executors × stores | None: executors reach stores through their machine's cache server |
| A hot key's writes × executors | Now × machines. Not measured apart |
| Gateways × controllers | [Periods grow with the fleet](a-quiet-fleet.md), and barriers pay for it |
| All writes × relays | Now divided among [shards](../docs/internals/scaling.md#how-relays-divide-the-keys). Each copy is about 10 bytes a request, down from 25 by compression |
| Ledgers × followers | **Open.** A message a tick for each pair: 660 a second from each leader |
| Serving machines × stores | **Open.** A read is split among more stores, at worst a message a key. In these runs misses went through relays, and we think that is why a relay's cost rose by half |

**Keys of 42 KB**, on 12 machines in the first attempt: 147,216 keys took 6.3 GB on each store, and verified. Answers averaged 291 KB at 394
requests/s, with p99 of 86 ms for reads and 71 ms for writes, and none missed or wrong. No higher rate was tried.

## Runs that failed

The first attempt had gateways and executors on separate machines, and no hubs. This page as of `6771e66` has all its figures.

| Size | In the first attempt | What was done |
|---|---|---|
| All | No run kept reads under 50 ms. The best were 915 requests/s a core at 12 machines and 328 at 200 | [Hubs and local routing](hubs.md) |
| 12 | With HTTPS and cold caches, gateways did nothing but handshakes, and answered 23 of 5,000 requests/s | [Fixed](tls-handshakes.md); not run on a fleet again |
| 200 | Loading crawled, as a slow ledger made executors wake all 27 relays | [Patience](overload-on-a-fleet.md), and [cheaper streams](publishing-in-passes.md) |
| 200 | 3,000 cold executors collapsed under 20,000 requests/s | [The same entry](overload-on-a-fleet.md) |
| 200 | With a domain cut off at 21,000 requests/s, **progress was broken**: waits reached 23 s, and p99 took 85 s to recover | [Throttles](routing-and-overload.md), and [no rush to replace a lost domain](a-quiet-fleet.md) |

| Size | In the second | |
|---|---|---|
| 12 | A cold start at 5,000 requests/s answered 25, as storage was swamped by retries | [Fixed](overload-on-a-fleet.md#later-storage-swamped-by-its-own-retries) |
| 12 | A cold start at 9,000 gave a median of 1.2 s a minute later | Before the throttles |
| 12 | No step kept the limits on our first draw of machines, where one lost 29% of its time while idle | We went up to 50 regardless. The figures above are from a later draw |
| 12, 200 | Cold starts at 360 to 620 requests/s a core had refusals, and p99 over 100 ms, for up to a minute | Open: raise the load gently |
| 200 | At 112,000 and 136,000, reads' p99 was 84 and 63 ms in the window in which our meter ran | The meter was moved into the warm-up |
| 200 | At 160,000 on cold caches, 115,089 were answered. At 124,000 with 300 executors, 120,570 | In both the bench said that drivers were the limit. In the first, stores were full too |

## Capacity model (extrapolated)

The target is 1.5M requests/s and 25 TB: 11 times the highest rate within the limits, and over a thousand times
the data. This scales the run at 136,000 requests/s in a straight line. It is a floor, as cost a request rose by a quarter
from 12 machines to 200, and it is for small values that stores hold in memory, replayed users and 30 follows each.

| Role | One-core machines like these | Cores in Hence's own processes, fully busy |
|---|---|---|
| Gateway, executors and hub | 1,460 | 416 |
| Relay | 300 | 54 |
| Store | 220 (300 would hold three copies, at 250 GB each) | 51 |
| Ledger | 155 | 17 |
| All | 2,135 | 538 |

**At the target, ledgers' leaders saturate first.** Each would owe over 500 followers 6,500 messages a second, and with their
acknowledgements that is more packets than any of these machines handled while keeping up. Each would also send relays 29 MB/s, which
is half of what leaders sent while loading. Controllers come next, at about 9,000 messages a second each. Each is one thread, so
those few roles need faster cores and a real network. A run on 1,000 of these machines should expect at most 690,000 requests/s, and will need a
tick of 160 ms or faster ledger machines to get there.

**At ten times the target, the design must change.** A relay is one thread, which took a fifth of a core to take in 24 MB/s.
It would be sent 150 MB/s. Relays have since come to [divide the keys](../docs/internals/scaling.md#how-relays-divide-the-keys), but a tree would have to carry the frontier.

**A lost store of 250 GB.** In the first attempt three ranges, about 1.4 GB, were copied in 28 s under load: 16 MB/s for each store that
took one. In the second, four ranges took 46 s. If each range of 4 GiB goes to a different store at that rate, it takes 5 minutes. But
placement keeps replicas in few distinct sets, so two stores may have to send it all. At the 50 MB/s seen in all, that is
**about 85 minutes**. Plan on that.
