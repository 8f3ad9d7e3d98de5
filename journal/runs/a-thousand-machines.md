# An evening on a thousand machines

**The question, written before the machines were borrowed.** Serving nodes are now [guests](../guests.md). The simulation grows them from 300 to 3,000 in a minute, and one
machine can run a few hundred. Neither has a kernel and a network path for every few nodes, or can lose a whole machine. So: do 2,700 new nodes on about 900 separate machines
join in a minute under checked load, and leave in a minute, with no lapse of a live gateway's lease and no failed call? And are all answers right through power cuts, a deploy, a
ledger's failover and the loss of a zone at that size?

**It failed. No answer was wrong, but the fleet collapsed ten seconds into the growth, and had not recovered when the run ended.** Only 500 machines could be had, so the test on 1,000 is still to be run.

## Method

One run of `scripts/evening`, with a plain release build of 8cb1bf08. Settings were the defaults, except `--lease-ms 2000` for hosts that stall. There were 4 ledgers and 1,360,000 users, and 40,000 requests/s, of which 1% went through ten functions.

| Machines | Cores each | |
|--:|--:|---|
| 5 | 4 | Controllers and etcd |
| 12; 21; 24 | 2; 3; 2 | Ledgers; stores; relays |
| 417 | 2 | Up to eight serving nodes each, with `--machine` |
| 20; 1 | 2; 4 | Drivers; `hence-check record` |

A round trip took at least 2 ms, through a tunnel that took about 0.6 of a core on a busy machine. Six sampled serving hosts lost 0 to 21% of their time, and controllers up to 60% of one sampled second.
A rehearsal on 12 machines cost about 2.7 ms of a one-core host for each request, so the rate was lowered from the 100,000 that had been planned.

## What happened

| Seconds | | Answered a second | Reads' p99 | A controller's thread | A relay's |
|---|---|--:|--:|--:|--:|
| 0 to 40 | 300 nodes | 40,000; 34 were refused in all | 96 to 215 ms | 9 to 10% | 16 to 17% |
| 40 to 50 | The growth begins | 39,964 | 369 ms | 22% | 18% |
| 50 to 100 | About 750 to 3,000 nodes | 19,270, falling to 12,762 | 2.3 to 3.0 s | 25 to 42% | 22 to 59% |
| 100 to 420 | 37 power cuts, a deploy, a leader's death | 9,400 to 12,900 | 2.5 to 4.8 s | 26 to 32% | 59 to 78% |
| 420 to 470 | A zone is cut off for 30 s | 7,400 to 12,900 | 2.5 to 4.8 s | 26 to 31% | 71 to 77% |
| 470 to 530 | The shrink | 10,500 to 13,900 | 2.4 to 7.2 s | 22 to 34% | 75 to 90% |
| 530 to 580 | 300 nodes | 15,000 to 17,100 | 1.5 to 2.0 s | 11 to 16% | 92 to 93% |

Threads are the median of each ten seconds. Of 23 million requests, 14.6 million were refused with a 429, nearly all of them reads: 289 writes of 2.5 million were refused. None went unanswered.
Barriers took 2.8 s at the median. The deploy took 2.9 s.

**The drivers found no wrong answer,** and audited 32,082 posts. `hence-check` kept every promise over 45,453 operations, with 10,279 acknowledged writes.

**Leases lapsed all the time.** One host's eight nodes had logged 438 lapses after 160 s. The logs of 383 serving hosts were too large to fetch, and those of the rest had lost their lines in the power cuts, so neither lapses
nor the times of joins were counted. Controllers counted up to 8,700 holders, as gateways went from broker to broker.

## Why, as far as it was seen

The order of events is from the records above and one look at a few machines. The causes are inferred, and no change has tested them.

1. **Refusals began before any relay or controller was busy.** The drivers, like a balancer with no slow start, gave each new node its full share of users at once. Nine users in ten would be on a cold cache within the minute, and a cold page misses about 46 keys.
   Gateways refused calls "for want of reads". Four stores that were looked at later had 3 to 25% of their machines idle.
2. **Relays then filled.** One had 694 caches, 7 million watched keys, 17 MB a second coming in, and only 16 turns a second. Caches found relays silent, moved their shards, and listed their keys at the next relay, which made that one slower.
3. **A shard that moved late started empty,** as the new relay could not replay its gap: 286 times on that one host. So caches never became warm, and a third of reads hit. That is the loop that outlasted the shrink.
4. **Brokers share the relay's thread.** With turns of 60 ms and more, leases lapsed, which turned slow reads into held calls and retries.

## What to change before the next run

- A slow relay must not be left as if it were dead, when all are slow. Moving a shard must cost little, and must not empty it.
- Brokers need a thread of their own.
- A new node should take users only as fast as stores can fill its cache. It could fail its health check, or report a high load, until then.
- The storage was half of what had been planned for 100,000 requests/s. Try it with 42 stores and 36 relays as well, to tell size from design.
- `scripts/evening` should count lapses on each host, and not send their lines.
