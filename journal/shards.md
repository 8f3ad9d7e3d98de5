# Dividing the keys among relays

**Problem.** Every relay took in every write. On real machines 24 MB/s of them took a fifth of a relay's core, and they grow with the
fleet. A run on 1,000 machines can be paid for about once, so we first wanted the growth in the simulator.

## Counting before changing

`sim/tests/scaling.rs` runs the production state machines and real functions, on as many one-core machines as it is asked for.
Simulating 1,000 requests a second for each would take hours, but a request that hits its cache sends no packet. So each machine
is sent only the 230 a second that do. 200 machines take 15 s, 1,000 take 3 minutes, and 3,500 take 18 minutes and over 20 GB.

The busiest machine of each role, in packets and MB a second ([all figures](runs/shards.txt)):

| Machines, shards | Controller | Ledger | Store | Relay | Of which from ledgers | Serving |
|---|---|---|---|---|---|---|
| *Budget* | 8,000, 10 | 10,000, 15 | 8,000, 10 | 10,000, 15 | | 4,000, 2 |
| 200, 1 | 2,614, 0.2 | 5,116, 8.4 | 3,407, 1.1 | 6,490, 5.7 | 3.0 MB | 590, 0.3 |
| 200, 2 | 2,613, 0.2 | 5,078, 6.1 | 3,854, 1.1 | 8,689, 4.6 | 1.6 MB | 826, 0.3 |
| 1,000, 1 | **10,190**, 0.7 | **10,639**, **32.7** | **8,938**, 2.0 | **14,476**, **18.5** | 15.4 MB | 593, 0.3 |
| 1,000, 4 | **10,190**, 0.7 | **10,317**, 12.6 | **8,230**, 2.0 | **16,759**, 8.0 | 4.5 MB | 1,186, 0.3 |
| 3,500, 7 | **33,086**, 2.5 | **26,514**, **26.2** | **14,277**, 2.9 | **25,133**, 13.6 | 10.3 MB | 1,698, 0.4 |

**Shards cure the bytes and not the packets.** At 1,000 machines they bring ledgers and relays within their budgets of bytes. But a relay
then feeds four times as many caches, and has 16% more packets. From 200 machines to 3,500 the square root of the fleet grows 4.2 times.
A relay's packets grow 3.9 times and its bytes 2.4, a store's packets 4.2, a ledger's 5.2 and a controller's 12.7. **So the test fails at 1,000 and
at 3,500**, and says what is left:

- Every ledger ticks every store and relay: 22,000 of a ledger's 26,500 packets at 3,500. That needs a tier between them.
- Every gateway, agent and cache talks to every controller.
- A cold page is split among nearly as many stores as it has ids, and among all the shards. Such reads are about half of a relay's packets or more at
  any size. We gave relays 9% of the machines, and by this count they need 15% at 1,000. Ranges are placed with no regard to shards, so a relay
  still talks to most of its zone's stores.

The budgets are fitted to virtual machines on which a packet costs 58 µs. The test counts a write to a socket as one packet, its cold
keys are empty, and it counts no CPU, which is where following every write hurts most. So two shards at 200 machines is a guess at the break-even.

## Who decides which relay has which shard

| Option | |
|---|---|
| The map says, and relays follow what it says | Caches and relays see a new map at different times, and need a protocol for the change. A shard whose relays are all dead waits for a controller |
| **A cache asks for a span, and a relay follows whatever it is asked for** | Chosen. The division is only each cache's preference, worked out from its own map |

A relay already rested until a cache came, and then looked back 700 ms in the ledgers. Taking on another span is the same move. So a change in the number
of shards, a failover and a relay's first start are one mechanism, and none of them writes to the registry.

The danger is that caches spread over the wrong relays, until each follows everything. A zone that is cut off tries relay after relay, and
would land anywhere when it heals. So another shard's relay stands in only after it has answered a probe *and* all of the shard's own have failed since.
A test cuts off a third of the caches, and finds every relay with half of the keys afterwards. The price is that with all of a shard's relays silent, its caches' frontiers stand
still for two rounds of time-outs. A connection still carries one subscription, so two shards of one cache never share a relay.

## What we got wrong: shards broke pushing

A post lies in one shard, and the inboxes that name it in all of them. The relay that has the post no longer knew who watched those. The first
scaling run showed it at once: timelines that waited went from 5% to 58% with two shards, and from 7% to 72% with five.

Ledgers could have sent a record's small puts to every shard, but a relay cannot watch a row of another shard, so the cache would still have had to fetch it. Instead the cache, which sees all shards, tells
its relays each tick the stamps of the records that added to its collections. Each pushes its own part of those. That brought waiting back to 6% and 7%.

## Holding back

The cache keeps replaced versions, so it could have applied each shard's changes at once and served the lowest frontier from those. But when one shard stalls, hot keys in the others would outrun their
versions, and every read of them would miss. So changes are held. Ledgers close time on multiples of the tick, and relays now join changes only within one, so a joined
change nearly never lies astride a frontier. Nearly: a relay that is catching up stops between ticks (rule 47). No seed in 600 noticed that rule's absence until the cache asserted that
a change's *first* op is above its frontier, where it had checked only the last.

References were already fetched whole from the ledgers, and needed nothing.

## One shard

With one shard nothing is split or held, and no stamps are sent. Before and after, in turns, 25,000 users at 4,000 requests/s cost 358, 398 and 373 µs a request against 389,
388 and 344. That was on a busy machine, and shows only that the difference is within its noise.
