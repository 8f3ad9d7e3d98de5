# Full caches miss less, and a miss costs about the same

**Problem.** Misses cost about 25 µs a request against a floor of 6, and cold pages set the p99. On 28 serving machines at 400,000 requests/s with full caches, a cache's thread was 80% busy, a third of its work was
eviction, and 37% of warm pages missed. The aim was to make the id the unit of caching, and to halve a cold page's keys and trips.

**A full cache now misses a third less, and its work is cheaper. A cache with room gained almost nothing, and a cold page has the same keys and trips as before.**

## What to evict

`crates/cache/examples/traffic.rs` is one cache of 28, with no network. It now has cold pages, for 5% of requests. With 27,000 users and 100 MB (`traffic 28 27000 32 100 700`) it holds about half of what it would with no limit.
Its counts repeat exactly. Each row changes one thing from the chosen design.

| | Misses a request | Warm pages that miss | ns a change, with cleaning |
|---|--:|--:|--:|
| Dead rows may take a quarter of what live ones do, as they did | 1.76 | 32.0% | 845 |
| A seventh | 1.29 | 25.9% | 921 |
| **A tenth, while the cache is full** | **1.17** | **24.5%** | 966 |
| A sixteenth | 1.10 | 23.8% | 1,150 |
| Fills get a half of the cache; a third; a tenth. They have a quarter | 1.62; 1.26; 1.37 | 34.1%; 26.7%; 29.0% | |
| Four times as many ghosts, as there were | 1.18 | 24.7% | |
| With those, the cleaner evicts survivors that have no read to spend | 1.29 | 27.6% | |
| With those, a pushed row counts as read once | 1.16 | 24.2% | |

Room matters far more than the policy does: a tenth more live rows took away a third of the misses. For the same reason a cache now keeps at most 32 MB free, where it kept a sixteenth of its limit. That changes only caches of over 512 MB, and was not measured.

**Wrong guesses.** We thought that cold pages pushed warm users out because the cleaner promotes the rows of a segment of fills. To leave those segments alone changed nothing. A tenth for fills, and eviction by the cleaner, each saved 7 or 8% of misses in a
first trial with many dead rows, and both were committed. With few dead rows both did harm, and they were taken out again.

## What a fill and an eviction cost

These were measured together, and not one by one.

- A row that was lent while its watch began was packed a second time and compared. It is now kept in place, and its value is dropped as soon as it has been lent.
- The segment to evict was found by two passes over all segments, which are 12,000 in 3 GB. It is now the first of a tree.
- The ghosts of one id share a line of memory, which is prefetched. So are the lines for keys that have just been dropped.
- A fetch keeps the stores' addresses and zones, and no longer searches the map for each id.
- A store's reader allocates no tables for a read of a few ids, and answers an empty set at once.

| | Before | After |
|---|--:|--:|
| The model: ns a fill; a change. Two runs each, side by side. Eviction has moved from the first to the second | 875, 936; 1,020, 1,134 | 384, 435; 1,222, 1,450 |
| So the writer's µs a request, in the model | 5.8, 6.3 | 4.9, 5.8 |
| **A cluster with full caches** of 96 MB, 200,000 users and 12,000 requests/s, once each: warm pages that miss; keys a warm page | 40.9%; 2.4 | 29.9%; 1.4 |
| Its caches'; stores'; gateways' µs a request | 46.6; 51.8; 66.1 | 36.9; 42.5; 65.9 |
| **With room,** at 20,000 requests/s, twice each in turns: caches; stores; gateways | 17.1, 18.8; 18.9, 21.2; 41.4, 45.0 | 18.0, 18.4; 20.1, 21.0; 44.3, 45.3 |

Gateways did not change, so they show the host's drift. Against them, caches with room gained 2% and stores 1%, which is within the noise. The clusters ran the build that still had the two harmful changes above.

## Why a miss is not near its floor

With room, a request misses 0.4 keys, and most of the cost is for each trip and not for each key. Even with full caches, 36% of a cache's thread and about a quarter of a store's were system calls for packets and wake-ups, and no function of
their own had 4%. A store that is flooded with reads, and so has few packets, takes 1.8 µs a key. A third of that is the kernel's copy of the block.

| Tried, or reckoned | |
|---|---|
| A store prefetches the indexes for several ids at once | 1.77 µs a key in `costs flood` against 1.85, in six runs each that varied by more. Not kept |
| One row for all of an id's small values | Not built. By reckoning a post would take 260 bytes in place of 400, and the table above says that a full cache would gain much from that. But each change to a counter would copy the post and make memos check all its keys, and it saves no packet. **It is the next thing to try for full caches** |
| An empty key takes a slot of the index and no row | About 12% more room, by reckoning. A slot has too few bits to name a key exactly. Not built |
| A message names each id once | Decoding all messages is 7% of a cache's thread and 4% of a store's, and this would save a part of that. Not built |
| A cold page in fewer trips | Its user, posts and quoted parents each name the next, and lie on different stores. [The earlier reckoning](a-cold-pages-tail.md#not-built) stands. Inboxes could name each reply's parent too, but would be about 40% larger. Not built |

The ledgers' and relays' profiles were as flat, and nothing there was changed.

**Tests.** `a_hit_is_the_value_at_its_snapshot` now keeps some lent rows in place. None was replaced.
