# Why the peak failed

**Problem.** [193 machines](runs/the-whole-peak.md) answered less than 49 do, refused calls for want of reads while no thread of Hence was full, and in the end emptied a third of their caches.
This entry rests on that run's recordings and on the simulation. **None of its changes has run on a fleet.**

## The storage machines' networks were probably full

The lab's packets go through a tunnel with two threads, which were not recorded. But a machine's CPU outside Hence was. These are medians over the storage machines:

| | Packets sent a second, on all interfaces | CPU outside Hence, % of a core |
|---|--:|--:|
| 49 machines, warming; at fixed rates | 27,000; up to 33,000 | 134; up to 143 |
| 193, idle | 13,000 | 97 |
| The same, at the 90th percentile, which we take for ledgers' leaders | 32,000 | 131 |
| 193, warming | 55,000 | 185 to 188 |
| 193, offered 0.6 to 1.25 million | 49,000 to 53,000 | 189 to 190 |

It stood just under two cores whatever was offered, and machines with more time stolen sent fewer packets. Under load, refusals mostly named the stores beside busy ledgers, whose own threads had least to do.

A cache paused between packets to *each* store. With 23 in its zone that gathers little, and a late packet's hedges scatter over the other 46. Now it has one budget for them all: 16 packets a round trip,
or 3,300 a second, or one for each store in 21 ms, whichever is most. Fewer calls then make emptier packets rather than fewer, so only a quarter of a queue on the way counts towards a window. Queues within stores count in full.

`read_path wide_fleet::table`, an ignored test in `testing/sim`, has one cache miss 1,000 pages of 11 ids and 3,000 lone ids a second, on stalling hosts. *Pressure* is the mean wait as a gateway reckons it, and over 1 its window narrows.
The test has no gateway, so it shows the signal and not the collapse. **The networks' room is reckoned from the table above,** taking each packet to be counted twice.

| Before, and after | Stores | Packets a second | A cold page's median, ms | Its 90th percentile | Pressure |
|---|--:|---|---|---|---|
| Networks with room for anything | 21 | 5,500 to 3,300 | 18 to 19 | 26 to 28 | 0.09 to 0.02 |
| | 69 | 10,500 to 3,500 | 18 to 26 | 25 to 38 | 0.12 to 0.04 |
| A third of the stores 12 ms further | 69 | 9,600 to 3,400 | 28 to 37 | 43 to 52 | 0.96 to 0.25 |
| The lab's room | 21 | 5,000 to 3,300 | 23 to 19 | 51 to 28 | 0.48 to 0.03 |
| | 45 | 7,800 to 3,400 | 63 to 23 | 121 to 33 | 1.03 to 0.03 |
| | 69 | 9,800 to 3,500 | 31 to 26 | 119 to 38 | 0.82 to 0.04 |

**The budget has a price.** Where round trips are long and packets are cheap, it adds 8 ms to such a page among 69 stores. With round trips under 2 ms it does not apply.
Among 207 stores a budget of 3,300 made the median 58 ms. So past 70 it grows with the stores, and no longer protects a network like the lab's.

Two guesses were wrong. Stalls and jitter alone narrow no window, however many stores there are: that is the second row. And not suspecting a late store while the budget is spent moved the median by 1.5 ms at most, so it was left out.

## A stalled ledger emptied the caches

Three ledgers were sealed within five seconds, and [each stopped for about half a second](leaders-on-a-fleet.md). Most shards were emptied in the two seconds after the last. While a ledger stalls so does every relay's frontier, and
a cache left any relay whose frontier had stood for half a second. So all must have moved all their shards at once. Some relays' threads were 80 to 100% busy, and they kept only 2 s of records.

A cache now asks other relays first, and stays if they are no further (`read_path stalled_ledgers`, which fails without that). A relay keeps a second for each shard that there is. We reckon that its 32 MiB hold 10 s at the peak.
A longer gap still empties a shard, and a relay that is silent is still left at once.

## Warming needed seven minutes, not two

A page reads a post and two counters for each of 20 cards, and a few keys of its user's. An id's keys go in one get, but are read one by one. On 49 machines a cache ended with 19.5 million keys, of which it had missed 16 million.
Here the median one had missed 7 million, so 32 keys a page says little about warm caches. It may stay over 17, as more caches share fewer posts.

At 16 million each, 124 caches need 2 billion keys. That is over 7 minutes at the 64,000 a second that each store gave, and 4 at the 115,000 of the smaller run.

The driver made it worse. Each went at the pace of its slowest gateway, and weighed its gateways by their load, while the next run began with even weights. After the second try, caches held from 0.7 to 10 million keys.
Each gateway now has a loop of its own, warming leaves the weights even, and it reports its progress.

In the second try stores read 30 MB/s from disk, against 1 in the first, and their workers read over a quarter of the keys. We take those to be the threads that waited for cores. Why the pages had gone is not known: the scrub, which had just begun, reads past the cache.

## What the next run should check first

1. **Record the tunnel's threads.** On a few machines, find the rate of packets at which they fill.
2. **Keep ledgers off the stores' machines,** with `--roles ledger` and `--roles store,relay`. By our reckoning a leader's machine sends 16,000 packets a second when idle, and at the peak 8,000 verdicts and 6,000 answers to gets besides. It has room for 27,000, so **the budget alone may not be enough**.
   Fewer stores also make fuller packets and quicker pages.
3. Warm straight after the import, to the end, and watch the stores' reads from disk. Then see how many keys a cold page misses.
4. Compare the gateways' shares of a run. A driver's weights may still move users to cold caches.

**Not built.** Calls that would hit are still refused along with those that miss, and a key costs a store what it did.
