# Leases through brokers

**The problem.** With 3,000 gateways, every controller answered 9,000 renewals a second and ran a round every 20 ms. A barrier waited 1.25 s for each gateway that died,
and one dies every few seconds. A shorter lease cures the wait, and multiplies the renewals.

## The options

| Design | Built | What a controller keeps for a gateway | A death delays a barrier by |
|---|---|---|---|
| Direct renewals, and rounds through delegates | Yes: `--leasing direct` | Its floor, map and lease | 1.25 s |
| Through relays, clearing by age | Yes: `--leasing aged` | Nothing | Nothing, as every barrier waits out a lease |
| Through relays, which report the lowest floor | Yes: `--leasing brokered` | Nothing | 0.56 s |
| Relays hold long leases, and grant short ones themselves | No | Nothing | 0.56 s |

The last would keep the old margin for controllers that stall. But a relay that was paused unseen would grant leases with stale floors, and the argument would rest on a third clock.
A broker that only passes grants on needs no new assumption. [The argument](../docs/internals/leases.md) is the controllers' own, with the broker as the holder.

## Simulated

`LEASING=… scripts/simulate-evening N`, one seed, in a development build. The direct and aged fleets of 3,000 started at that size (`FEWEST=3000`), and the direct one was stopped after its stalls.
Times are barriers' median and p99 in ms. A stall is of three controllers of five, three times.

| Machines | Design | At rest | A death every 2 s | A stall of 250 ms | A stall of 500 ms; its lapses | Packets a second: a controller's; the fleet's for barriers |
|--:|---|--:|--:|--:|--:|--:|
| 3 | Rounds | 48, 57 | 279, 1,016 | 45, 79 | 260, 516; 0 | 860; 80 |
| 3 | Age | 781, 795 | 779, 806 | 794, 972 | 846, 1,216; 9 | 900; 120 |
| 3 | Brokered | 178, 194 | 182, 548 | 185, 358 | 188, 638; 9 | 900; 120 |
| 100 | Rounds | 144, 175 | 238, 1,171 | 149, 371 | 144, 624; 0 | 2,100; 25,000 |
| 100 | Age | 810, 849 | 809, 851 | 820, 1,038 | 834, 1,313; 300 | 2,300; 4,000 |
| 100 | Brokered | 206, 245 | 213, 695 | 214, 462 | 239, 694; 300 | 2,300; 4,000 |
| 3,000 | Rounds | 133, 176 | 228, 1,170 | 145, 367 | 141, 611; 0 | 22,600; 750,000 |
| 3,000 | Age | 821, 863 | 821, 862 | 827, 1,058 | 841, 1,308; 9,000 | 5,900; 119,000 |
| 3,000 | Brokered | 210, 251 | 219, 705 | 222, 468 | 237, 696; 9,000 | 6,200; 119,000 |

**The choice.** Rounds are quickest at rest at every size, and ride out twice the stall. They stay up to 128 gateways, where deaths are rare and a controller has no more packets than with brokers.
Beyond that their traffic grows and deaths decide the tail, so brokers take over. Age loses to brokered floors everywhere, at the same cost: a broker has to know each gateway's map for revocations anyway.
Only age under a shorter lease could meet 750 ms, and that would shrink the margin for stalls further. **The price of brokers** is that margin: a stall of 500 ms ends every lease, though no call failed by it.

## Real nodes

A release build, 3 controllers and 3 storage nodes on two cores, and all serving nodes and the client on three. Other work kept the 32-core host's load average at 120 to 160. Nodes started at 45 a second.
Three of them took 300 calls a second, a fifth of them barriers. Each was run once, and no call was refused or lost.

| | 30 to 300 nodes: barriers; a controller's thread; lapses | 60 to 600 |
|---|---|---|
| Before, with rounds | 75, 96; 6.5%; 0 | 78, 130; 5.6%; 0 |
| Growing | 188, 387; 9.5%; 0. All had leases in 6.2 s | 285, 1,360; 9.3%; **252**. All had leases in 12.6 s |
| At the peak | 179, 211; 3.9%; 0 | 191, 295; 4.8%; 0 |
| One killed every 2 s | 187, 688; 3.2%; 0 | 231, 684; 5.4%; 0 |
| Shrinking | 175, 245; 4.2%; 0 | 188, 344; 6.3%; 0 |
| After, with rounds | 56, 80; 4.7%; 0 | 67, 106; 4.3%; 0 |

Serving nodes used about 55 ms of CPU for each join, so growth filled four fifths of their three cores before any other work. That is the likely cause of the 252 lapses, but it was not shown.
A first run of 400 had controllers, storage, serving nodes and three simulations on the same five cores, at a load average of 390. Its growth had 3,488 lapses, barriers of 5 s and 394 refused calls, and its p99 with deaths was 795 ms.
So a short lease does not survive a starved host. A controller's thread rose by under one point from 300 nodes to 600. That suggests about 12% at 3,000 on this hardware, before more brokers: it is no measurement.

On a local cluster, barriers' median was 14.1 ms with 6e8331e6 and 14.0 with this.

## What failed, and wrong guesses

- A lease of half the setting gave a p99 of 737 ms with deaths, too near the goal: a barrier that began just before a death waits for its own floor, the lease and two cycles. 45% gave 707.
- The first draft let a broker report any map that all its gateways had. A newcomer with an older map could then use the grant of a controller that lagged. Each grant now requires what was reported, and that is capped at what gateways are sent.
- A gateway noted one reading of its clock and sent a later one, which stopped it on its first grant. The simulation's clock stands still within a turn, so only real processes showed it.
- After a pause, a controller planned executors in every turn, as it paced that by rosters which it had just forgotten. At 3,000 it needed more than a core. The simulation showed it only once it timed the controllers' code.
- A new gateway sent each call to another of the 3,000 executors until its own had started, and kept the links. One had 81 peers, and none has over 14 since.
- Every command asked every controller for the whole status, which would have stalled them all at once. A new map made the whole fleet answer at once too. Both were found by reading.
- Without rule 966, the first seed of `--focus brokers` fails. About 20 seeds each did not notice the lack of rules 965 and 967, so those have scripted tests.
- Not done: heartbeats still go from each machine to each controller, and are half of a controller's packets at 3,000. Brokers could carry them too.
- Not done: the budgets of `scripts/scaling` at 3,000, which was stopped after six minutes with no result. At 1,000 all hold. Controllers fell from 7,800 packets to 6,100, and the busiest relay rose from 6,100 to 8,800, by brokering and by 12 shards in place of 10.
