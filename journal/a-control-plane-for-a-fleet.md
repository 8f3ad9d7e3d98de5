# Barriers, maps and heartbeats for a thousand machines

**The problem.** `scripts/scaling 1000` failed at four of five roles. A controller asked every gateway itself to raise its floor, so it spaced those rounds a tick apart for every four gateways: 350 ms at 141, and 7 s at 730 with a 40 ms tick.
Renewals then cleared barriers sooner than rounds did. Every version of the map went whole to every storage role.

## What each change gains

The busiest machine's packets a second, among 1,000 simulated ones. Each row has all the changes above it. From the second, the load has four barriers a second at each gateway.

| | Controller | Ledger | Store | Relay | Barriers' p99, ms |
|---|--:|--:|--:|--:|--:|
| *Budget* | 8,000 | 10,000 | 8,000 | 10,000 | 500 |
| 03ac5f14 | 13,126 | 10,435 | 9,573 | 10,292 | Not measured |
| Rounds in groups; closing every second tick; relays that answer in the tick's packet | 13,028 | 7,837 | 8,885 | 4,520 | 313 |
| Carried heartbeats; rarer acknowledgements; shared replicas; pushes not held; earlier hedges | 7,796 | 7,215 | 7,876 | 6,072 | 314 |

The changes are on different links, so the counts by peer tell them apart:

| Change | Link | Before | After |
|---|---|--:|--:|
| Rounds in groups, for 2,800 barriers a second where there were none | A controller, with serving machines | 10,148 | 10,772 |
| Carried heartbeats | The same | 10,772 | 5,723 |
| Closing every second tick | A store, with ledgers | 1,802 | 1,080 |
| Rarer acknowledgements | The same | 1,080 | 900 |
| Replicas that hold several of a read's ranges, with earlier hedges | A store, with serving machines | 7,194 | 6,765 |

The simulated machines start together, so a second's count may hold all of two seconds' heartbeats. On average carrying them saves about 2,600, by arithmetic.

## Barriers

We weighed three ways, and built the last.

- *Each controller asks a fifth of the gateways, and tells the others.* That still grows with the fleet.
- *Fixed delegates, which answer all controllers from one round of their own.* A gateway spends a fifth of the packets. But two levels of pacing add two waits, and somebody must notice that a delegate has died.
- *Delegates in turn, which only pass on and gather.* They keep no state that matters, and a dead one costs a round.

A tree for floors alone would not have done. Each barrier also cost every controller a request and an answer, and at thousands a second those are more than the rounds. So rounds carry them.

With 141 gateways, round trips of 2 to 13 ms and a tenth of the time stolen, 4,900 barriers a second had a median of 169 ms and a p99 of 209. The price is up to 875 small packets a second at a serving machine, with a 10 ms tick.

In a fleet some barrier always waits, so the floor always trailed the frontier by half a tick, and every read waited for any cache that was later. Frequent rounds would have made that worse. It now trails by 45 ms. We have not measured what reads gain.

## Maps

A difference by fields would have to learn of each new field. A zstd frame, with the last map's encoding as its dictionary, knows of none, and has a checksum. It takes 41 to 174 bytes for one change, from 7 to 3,500 machines.
A rank does not name one map once a registry has been restored, so the checksum is needed, and a node that fails it gets the whole. Receivers still decode the whole map.

Reading the code showed a loop. A gateway answered each new map with a heartbeat, and while nodes were joining, each heartbeat brought a new map. And a role that was behind at two heartbeats running was sent the map by all five controllers, even if it had moved on between them.

## Heartbeats

Renewals could travel in the rounds too, which would end the last cost that grows with the fleet. We did not build that: a lease would then depend on another gateway, and a lapse refuses calls.

## Stores

We had expected to make stores follow their shard's relay. That could save only the 900 packets that a store has with ledgers, and puts a relay on the way to durability. Cold pages were 7,000.
We reckoned that choosing among replicas would save 15% of those. With hedges that had meanwhile become earlier, the fall was 6%.

## Real processes

`scripts/many-nodes`, with development builds on six cores of a crowded host, which were full whenever we looked. No judged run had a wrong answer or a lost write.

| Nodes | Build and set-up | All joined in | Result |
|--:|---|--:|---|
| 167 | Rounds and patches; 7 shards | 15 s | Calls waited 11 s before any fault. Ended when no controller answered a command |
| 158 | The same; 1 shard | 9 s | Every promise kept. The longest wait was 3.9 s |
| 317 | Carried heartbeats too; 100 ms ticks; a console open | 17 s | Ended when no controller answered a command |
| 317 | The same, with no console, and serving nodes at a lower priority | 19 s | 13 waits were too long |
| 158 | That build and priority | 7 s | 4 waits were too long. Slow reads had spent a median of 61 ms running or waiting for a core |
| 158 | That build, at equal priority | 8 s | Ended at the shrink, when no controller answered a command |

The lower priority did not help, and is gone. We think that the cause is the lack of cores. The last row differs from the second only in its builds of Hence and of the check, and in the host's other work, which left carried heartbeats under suspicion.
`hence-check run --colocated --gateways 27`, which uses them on three machines, passed.

**A `quick` build of fa4691e3 then passed at 158 nodes,** in one run on the same six cores. The longest wait was 3.2 s. The busiest controller ran for 7 to 12% of the time and waited for a core for 32 to 92%, while gateways and cache servers took up to 2.5 cores.
So controllers were starved, and not busy. The earlier build was not run beside it.

Reading found no fault either. At that size a role is down after 8 s. A gateway holds a heartbeat for a third of a second at most, and one that is 2 s late is gone round.
The narrowest margin comes after that: controllers drop an agent's carried loads until its next roll, which may take 4.3 s of the 8.5 that they allow. `hence-check` now stalls such a gateway, and requires that no executor is given up. Another fault has nodes sleep through patches of the map while controllers restart.

**One of ten rounds of the first fault failed,** with `--colocated --gateways 27`, when [the check was starved of cores](bugs/a-compile-starved-the-check.md). No answer was wrong and no executor was given up, but two writes waited 16 and 19 s.
For 22 s the cluster answered a fifteenth of its usual rate, and calls held executors for 30 to 150 ms each. That began just after a large compile had started on the host, and over a second before the third gateway was stalled. It ended as the executors shrank to one.
The check itself fills five of its six cores. But 40 spinning processes for 4 s, three times, made waits of 4.6 s at most, which did not last. A round with three gateways on two cores passed, with a wait of 12 s.

The second fault passed in all four runs, with waits of 3.7 to 7 s. The one that was traced was for executors' CPU, so after two runs it was made shorter, with clients watching only while nodes wake.

A simulation of 3,500 machines was stopped after a quarter of an hour, in a development build, and seemed still to be founding. Each of its 8,600 roles walks the whole map at every version that it gets.

## What went wrong

- Relays held a cache's request for a pushed row until the next closed time. With 40 ms ticks that is 80 ms, and 35% of timelines missed, where 5% had. It is now held only through short ticks, which costs a relay 1,800 packets at this size.
- An executor's first reading counted the time that it took to start. So four that had just been added never seemed full, and a loaded machine got five in place of eight.
