# Relays and caches in a fleet

**Problem.** On 49 machines every relay took every write. When one lagged, its caches' hits became misses, and a cluster that was offered a third too much answered 70 to 87% of what it could.
And every cache that holds a post hears of each reaction, so its changes for each request grow with the fleet.

The host was crowded, and its speed wandered by a fifth. Counts here are exact. Times are from sides that ran in turns or at once, and once each.

## Shards

| Option | |
|---|---|
| Follow the write rate | Not built. Shards would change at each evening's peak, and every cache would then list its keys to new relays, which costs most when there is least to spare |
| **One for each three relays**, or three caches if those are fewer | A relay takes what the store beside it does, at any rate. Under six caches there is one shard, as before |

On 28 serving and 21 storage machines (44cab645) the busiest relay was at 34% at 336,000 requests/s, where it had been at 78%.

## A cache that lags

A request above its cache's frontier used to wait two ticks, and then read from the stores. That suits an executor with little to do, and still holds there. A busy one waits.

| Simulated (`overload/lagging_caches.rs`) | Reading from stores | Waiting |
|---|---|---|
| Every relay takes up to 80 ms a turn: keys missed in 6 s | 16,000 | Under 5,600 |
| One cache of three hears no relay, at half of capacity | 2 to 6% refused, and p99 60 ms, for as long as it lasts | p99 290 ms for a second, then 8. None refused |
| Caches hear relays ten times a second: answered of capacity, at a third over | 94% | 89.6%, and then 97% |

Waiting alone lost in the last row. The jobs that a new frontier releases look like a queue for the thread, so gateways narrowed their windows, and executors idled through the next stall.
That part of a wait no longer counts. The first form of that test slowed some links, which made no cache lag, and passed either way. It now asserts the lag.

The 49 machines answered 483,000 of 560,000, and 509,000 of 743,000. The limit on bypassing is each executor's own, so very many quiet executors could still fill the stores.

## Changes for each request

`cargo run --release -p hence-cache --example traffic` plays one cache of a fleet. Here it had 27,000 users, or 2,700 as one of 3,000.

| Changes and misses a request; pages that miss | 4 caches | 141 | 3,000 |
|---|---|---|---|
| Drop a key after 32 unread changes (4e9d909e) | 1.7, 0.05; 5% | 9.0, 0.14; 11% | 50, 0.64; 44% |
| Drop one that changes more often than it is read (c28240aa) | 1.5, 0.06; 6% | 8.0, 0.55; 38% | 19, 2.65; 80% |
| **A packed stream, and 255 unread changes for a number** (a9c1bb2d) | 1.7, 0.05; 5% | 9.0, 0.14; 11% | 70, 0.22; 15% |

A change takes a cache 1 or 2 µs. By an earlier profile a missed key takes the cluster about 60, and its page a round trip. So dropping lost at every size. **Changes therefore still grow with the fleet**,
up to 255 for each read of a counter, which is about where a miss would be cheaper.

## What each step gained

| Step | By itself |
|---|---|
| Watches once a tick | With 3 shards at 12,000 requests/s, in turns of 2 s: relays 30 to 21 µs a request, and the cache 30.7 to 28.5 |
| Unwatched rows, in place of copies meanwhile | Executors 92.5 to 90.3 µs in those turns, which is near the noise |
| Huge pages, made ahead | Two clusters at once: executors 86 to 80 µs, the cache 27.5 to 25.8, and 3.4% in all. In the example, a read 390 to 290 ns and a change 1,860 to 1,370 |
| The cleaner skips dead rows | A change 2,100 to 1,860 ns in the example |
| The packed stream | **Nothing in the cache**: 1,780 ns before and 2,100 after, while reads, which it does not touch, went from 340 to 380. The relay's side was not timed alone |
| Feeds patched, not copied (4e32e841, removed) | 3% of the cache's time at most, with the usual mix and with writes alone |
| Pushing a reply's parent | With 12 small caches, 1.8% of pages missed in place of 2.6%. On the 49 machines, before it, 9 to 13% did. We think that most were for parents, but have not counted |
| The relay's own table of tags, pushes prepared once, one scan for all new relays | Not timed alone. Lookups are still about a sixth of a relay under writes |

With all of it but the parents, and other roles' changes of that day, the cache went from 32 to 26 µs a request and the relay from 19 to 13, on one serving machine at 4,500 requests/s.

## Wrong guesses

- **That a change costs its allocations and its bytes.** In these virtual machines it costs the pages that it touches: the index, the hint, the row, and the segment's entries. Even a prefetch stalls for the walk of
  the page tables. So packing and patching gained nothing, and huge pages did.
- **That a new thread runs anywhere.** The one that makes huge pages was started by the cache's thread, once that was busy and pinned. On the 49 machines it took a sixth of that core.
- **That a higher limit for numbers would leave the tests as they were.** No seed in 150 then noticed the absence of rule 50, as the simulation's low limits had been raised too. They now hold for numbers, and 2 seeds of 131 notice.

## What is left

A cache of 14 million keys lists them to a new relay in 1,700 round trips, reads each row for its tag, and takes the shard's whole records meanwhile. Under heavy writes that was the top of its profile.
An index ordered by place would let it scan one shard alone, and [was built later](caches-at-the-peak.md#a-relay-dies).
