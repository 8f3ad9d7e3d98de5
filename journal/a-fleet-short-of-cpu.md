# A fleet that is short of CPU

**Problem.** [On 500 machines](runs/five-hundred-machines-again.md), a fleet stayed overloaded until it shrank. Four things that it did about slowness each made it slower. All four were reproduced in the simulation before anything was changed.
Each figure below is one simulated run. [A later run on 500 machines](runs/a-third-evening.md), with these changes and more cores, refused under 1% of its requests, but its leases lapsed as often.

## 1. Caches left relays that were all slow

[The earlier fix](moves-by-tags.md) left a relay only for one that had answered a probe. Its test slowed all relays alike, and all the time. Real ones stall at different moments, and a thread whose host is robbed, or whose network is full, does not know that it is busy.
So whenever the relay in use stalled, some rival answered at once, with a later frontier.

`crowded_relays.rs` now has each of nine relays stall for half of the time, at random, while requests wait for the frontier. A *robbed* relay is stopped. A *starved* one ticks on, but its records are late. Its 18 caches have 54 shards.

| Relays, and their mean stall | Moves in the first 20 s: before; after | In the next 40 s | Keys lost |
|---|--:|--:|--:|
| Robbed, 100 ms | 217; 6 | 689; 6 | 0; 0 |
| Robbed, 300 ms | 554; 42 | 1,270; 16 | 0; 0 |
| Robbed, 600 ms | 597; 78 | 1,126; 17 | 461; 0 |
| Starved, 100 ms | 17; 0 | 40; 0 | 0; 0 |
| Starved, 300 ms | 96; 19 | 137; 11 | 0; 0 |
| Starved, 600 ms | 125; 24 | 138; 48 | 1,599; 0 |
| All are 400 times as slow for 10 s | 30; 0 | | 1,541; 0 |

Moves include those back home. The last row is the test whose limits had been raised. It has its first limits again, at all three slownesses: no move and no miss.

| Option | |
|---|---|
| Count the sender thread and stolen time in a relay's word that it is busy | Not built. It still misses a full network, and whatever comes next |
| Have a relay let in only so many caches a second | Not built. A cache hangs up before it subscribes, and a dead relay's caches must all get in |
| **Go by the stalls that the cache's relays have lately come through** | **Chosen.** It is measured where it matters, whatever the cause, and needs no message |

A relay is suspected only of a stall four times as long as the longest recent one, of its own shard or of the cache's median shard (`subscription/src/stalls.rs`). Races stop while stalls are general: a rival that answers late is passed over, so only the relay in use ran up a debt.
This replaces the rule that went by a shard's own silences, and only if the rival was busy.

**The cost.** A relay that loses its power among others that stall for 300 ms is left after 1.2 s, and not 150 ms. One whose process dies is left at once, as before. The longest stalls of the last starved row still pass for failures.

## 2. A stand-in emptied the shard

A relay that took on a second shard went back 700 ms, as any more would hold up its own caches. But a cache turns to a stand-in only after about that long, or after 8 s under load.

Stores already replay old records on a second stream, and relays now do the same (`relay/src/backfill.rs`). The cache waits, and is told in each tick that the relay is alive. This replaces the longer look back of a relay that fed nobody.

| All three relays of a shard freeze | Before | After |
|---|--:|--:|
| Moves | 18 | 18 |
| Keys fetched again | 7,280, the whole shard | 0 |

Forty seeds of `--focus caches` made 28 such replays, and passed. On real processes, once, a cache was paused for 6 s while its two relays froze. Each new relay fetched 6.8 s of records, no shard was emptied, and no answer was wrong.

A whole cache was also emptied once its other shards had a million changes waiting for one. At the peak that is about ten seconds, which the longer waits above could reach. A cache now waits for one change to every four of its keys, if that is more. This was found by reading, and has no measurement.

## 3. Gateways failed their health checks

The run's samples do not say why. There were three ways for a gateway that had passed to fail in a slow fleet.

| Why | Before | After |
|---|---|---|
| `slow_machine` | Up to half of the fleet. Of 110 machines, of which 44 lose a third of their time, all 44 are out | A tenth: 11, and always the same ones |
| `no_lease` | At any lapse | The same, but lapses are rarer. For a time it passed for 1.5 s more, while calls waited. That broke promise P68 and had no measured gain, so it was taken back |
| `cache_stuck` | After 2 s with no relay | Not before that is an unusual stall |

The first row is a unit test of the controllers' rule, and is what [the second rehearsal](runs/the-peak-with-full-caches.md) met, with 12 of 28 machines robbed. The other two were not measured by themselves.

**The cost.** A machine that falls very sick while a tenth are out stays in, until its balancer or its neighbours' gateways go round it.

## 4. Leases lapsed

A broker's own thread is no help when its host's packets are late. A gateway turned to the controllers only after 900 ms with no renewal, which is twice the lease. And a renewal that came too late to be of use counted as one, so it could lapse again and again and never turn.

Twelve gateways, for 10 s at each delay to and from all brokers' hosts (`evening.rs`):

| A packet takes | Lapses: before; after | Failed calls | Barriers' median, ms | Packets a second for leases and barriers |
|---|--:|--:|--:|--:|
| 10 to 50 ms | 1; 0 | 0; 0 | 414; 414 | 453; 1,387 |
| 20 to 100 ms | 36; 0 | 0; 0 | 675; 386 | 464; 3,413 |
| 30 to 150 ms | 810; 0 | 0; 0 | 960; 470 | 505; 3,608 |
| 60 to 300 ms | 24; 0 | 258; 0 | 905; 734 | 468; 3,524 |

A gateway whose renewals have been slow on the way now asks the controllers when a third of its lease is left. Doing so for every late renewal was not built: if the controllers stalled, 3,000 gateways would all turn to them at once.

**The cost** is the last column, which is mostly barriers' rounds among the gateways that hold direct leases.
At 3,000 gateways it would be up to 4,000 renewals a second for each controller, besides the rounds. That is reasoned, and has not been run.

## The loss of a zone's relays

Every shard of a third of the caches then moves at once. `hence-growth --caches 110 --relays 63 --ledgers 24 --rate 13640 --fill 1 --move-seconds 6 --lose-zone` had never been run, as the model could kill only one relay.
It showed that the loss takes most of the room that a fleet at the peak has. Lists were paced, but at a fifth of a thread on each side, and every cache began with the same shard's relays.

Nothing waits for a list. So a cache now lists a quarter as fast, beginning with a shard of its own choice, and a busy relay takes lists a quarter as fast. The two development builds ran side by side, once. The model has one real cache, so it does not show what the choice of shard gains.

| Mean of the six seconds | At rest | Before | After |
|---|--:|--:|--:|
| The cache's thread | 38% | 62% | 55% |
| A relay's thread | 28% | 57% | 41% |
| A relay's MB a second | 22 | 74 | 70 |

A relay goes on at about 35% and 38 MB a second once the lists are in, as it has more caches. **The cache's gain is less than we guessed.** Most of its extra work is looking up the tags that are written, and not the list. That work does not grow with the cache's size.

**The cost.** Lists that took 10 s now take about 40, or a minute for 15 million keys. For that long the cache's frontier is a round trip later, and its relays send it every written tag.

## A test that failed by a few milliseconds

`crowded_hosts_and_uneven_links…` allows writes a p99 of 200 ms. On 527333a6 it failed with 4 of 12 values of `HENCE_OVERLOAD_SEED`, at 201 to 203 ms. We suspected moves between relays, as it first failed while those were being changed. That was wrong.
Timing each write's messages showed no move, no failover, and no time in a ledger's queue.

| Eight seeds | p99, ms | The median wait before a write starts |
|---|--:|--:|
| As it is | 186 to 199 | 33 ms |
| Without [the check of the lease by other machines' clocks](../docs/operate/paused-machines.md) | 145 to 157 | 0 |
| With up to 256 checks under way, and not 16 | 183 to 199 | 32 ms |

The limit was set when a write crossed the test's slow links four times. The check, which e149925d added, makes that six, and took all of the slack. Any change to messages then acts as another seed.
The check must end before a write starts, so nothing in the system was changed, and neither was the test. **It will fail again now and then.** Its successor should date its calls as a trusted balancer does, which spares them the check, and keep the 200 ms.
