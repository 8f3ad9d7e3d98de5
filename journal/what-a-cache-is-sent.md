# What a cache is sent

**Problem.** A request costs more as the fleet grows. A cache is sent 3 changes a request among 28 caches and 14 among 294. The aim was at most 8 among 3,000.

**The aim was missed: it is still 68.** The designs that could come near it cost more than they save, or need users that Murmurline does not have. What was cut is the packets and bytes that carry those changes.

## The model

`hence-growth` had stopped working with more ledgers than relays, as some ledgers then had no leader. It also had no readers, so dropping a key cost nothing in it. Now the cache's users read pages, and fetch again whatever it has dropped.

| Caches, and requests a second each | Changes a request, measured on real machines | By the model |
|---|--:|--:|
| 28 at 14,300 | 3.2 | 3.6 |
| 126 at 500 | 5.4 | 8.5 |
| 294 at 500 | 13.6 | 15.0 |

Why the middle row is over by half is not known. That run was short, so its caches may not have held all that was on their pages.

## The rival designs

Each row is one run of `hence-growth --caches 3000 --relays 96 --ledgers 24 --rate 500 --warm-up 25`, before the changes below. It was a development build on a crowded host, so only the counts are exact, and the times are good only for comparing rows. They leave out what a miss costs the executor and the stores.

| For each request | Changes | Keys fetched again | Trips for those | The cache's µs | A relay's |
|---|--:|--:|--:|--:|--:|
| **Push, and drop a number after 255 unread changes** (the default) | 68.5 | 0 | 0 | 226 | 71 |
| After 64 (`--push-limit 16`) | 68.1 | 0.02 | 0.02 | 238 | 72 |
| After 16 (`--push-limit 8`) | 54.7 | 1.0 | 0.53 | 301 | 69 |
| After 4 (`--push-limit 4`) | 33.0 | 3.8 | 0.71 | 425 | 75 |
| At its first change, which is all that a notice can say (`--push-limit 0`) | 12.4 | 11.8 | 0.72 | 570 | 79 |
| Users in 30 circles that never read each other (`--circles 30`) | 7.3 | 0 | 0 | 149 | 60 |

- **Why no policy helps.** A post is read about 155 times for each reaction, over the whole fleet. One that all 3,000 caches hold thus changes 20 times between two reads on any one. A snapshot needs either those 20 changes or a fetch. Seven requests in ten show a page, and every page has such a post, so dropping them gives every page a round trip.
- **Notices** do not even reach 8, as each key that is fetched again earns another. The row overstates their bytes, since it sends the change itself.
- **Letting unread rows age out** was not built. A row that changes is dropped already, by count, and one that does not change is sent nothing. It would save memory, and no changes.
- **Routing** reaches the aim only if readers fall into circles. The benchmark's follows are drawn independently, so there are none to find. An app that has them can give each an affinity today.
- **Even at 7 changes, two thirds of the cost is left.** That is packets: twelve relays, each way, in every tick, for ten requests. Our guess that changes were the cost was wrong.

## Two more rivals

**Not caching a restless key again.** A notice costs a change for each fetch, so [a patch](runs/what-a-cache-is-sent.patch) to ec5f9356 has a key that was dropped fetched for 60 s with no watch. **Longer ticks** join more of a key's changes into one.
The command is the same. Each row is one run of a development build, on a host whose speed varied by a quarter, so again only the counts are exact.

| At 3,000 caches, for each request | Changes | Keys fetched again | Trips for those | The cache's µs | A relay's |
|---|--:|--:|--:|--:|--:|
| **Push** (the default) | 68.6 | 0 | 0 | 192 | 58 |
| Drop at the first change | 13.6 | 12.0 | 0.72 | 579 | 75 |
| The same, and do not cache it again | **1.5** | 18.8 | 0.72 | 558 | 60 |
| Drop after 4, and do not cache it again | 9.9 | 9.0 | 0.71 | 460 | 64 |
| Drop after 64, and do not cache it again | 62.6 | 0.4 | 0.29 | 215 | 55 |
| Push, with ticks of 25 ms, closed every 50 | 61.9 | 0 | 0 | 158 | 46 |
| Push, with ticks of 100 ms | 49.5 | 0 | 0 | 138 | 41 |

- **So 8 changes can be had, and are not worth having.** Every page then waits for the stores, and the cache's work is 2.4 to 2.9 times as much, before the stores' and the executors' is counted. The aim counted the wrong thing: a change costs about 1 µs, and a trip about 500.
- It would also spoil smaller fleets. With 110 caches at 13,640 a second, dropping after 4 and not caching again took 8.0 changes to 6.9, and gave 0.64 of requests a trip. So the patch has not landed.
- Longer ticks add no miss, and save a fifth to three tenths, nearly all of it in packets. But every write is then visible that much later, and barriers wait longer. That stays the operator's choice.
- Ageing out could not be tried, as every post in the model goes on being read.

## What was changed

| At 3,000 caches | Before | After | By |
|---|--:|--:|---|
| A cache's packets a second | 2,152 | 1,305 | Gathering its requests to relays for up to 100 ms |
| A relay's | 46,130 | 26,844 | The same |
| A relay's MB a second | 92 | 70 | Times as distances, and a family only where it differs |
| A relay's sender thread | 67% | 49% | Both |
| µs a request, cache and relay | 187; 59 | 141; 46 | All |

With 110 caches at 13,640 a second, packets are as before, bytes are 11 to 13% fewer, and three runs in turn showed no difference in time beyond the noise.

A relay also keeps a bitmap of each tick's tags, since searching them for keys that had no write was its dearest function on 49 machines, at a tenth of its own work. That gain was not measured by itself. [One table](moves-by-tags.md) now has all its watchers, where 375 caches took six, so a write costs one lookup.

Six shards in place of twelve gave a relay 32% and its sender 30%, at 40 µs a request. Four gave 50% and 27%. The default stays, as shards must not change with the fleet, and large machines need twelve.

**Not measured:** any of this on real machines, or the aim of 400 µs for a whole request at 500 a second.
