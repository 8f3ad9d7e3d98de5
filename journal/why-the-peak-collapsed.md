# Why the peak collapsed

**Problem.** 255 machines answered 1.42 million calls a second for 280 s. Then, from 19:19:02, they answered 0.3 to 0.6 million until the step ended 17 s later. No answer was wrong.

**The caches' threads gave way, and stayed full with hardly any requests.** The likely cause is that each such cache left many of its 21 relays at once. That does the same on one machine.
It is not proved for the fleet, as a cache logs nothing when it leaves a silent relay, and no profile was taken. It was [fixed later](bugs/relays-pause-and-caches-collapse.md), on one machine.

## What the records show

A cache is *stuck* here if its thread ran for over 75% of a second while its executors used under half a core. They usually use nearly two. The median stuck thread ran for 86%, and seems to have waited for a core for the rest.

| Time | |
|---|---|
| 19:17:16 | A cache that was already 70 to 90% busy, with under 10% of a core stolen, goes to 100%. It stays there to the end, two minutes later |
| 19:17:36 | It empties all 21 shards within 2 s, as relays of every zone cannot replay its gaps. Its keys then fall to 15 million |
| 19:18:48 | Calls in one zone wait for over half a second. Two more of its machines all but stop serving |
| 19:19:01.0 | Writes that read nothing wait for over half a second at most gateways. No ledger is sealed |
| 19:19:01.5 | Reads wait too, in one zone first. A storage machine there has nearly two cores stolen. More such waits begin at 02.8 |
| 19:19:03 | The median relay's thread goes from 44% to 65%. 98 of 107 gateways refuse calls, and soon most refusals name another machine |
| 19:19:05 | 8 caches are stuck. Only now do five find no relay for shard 8 |
| 19:19:10 | 32 are stuck. In all, 67 are at some time |
| 19:19:20 | The load has all but ended, and 37 are stuck. The recordings end |

| Suspect | Against it |
|---|---|
| Full caches | The largest had 14.2 GB half a minute before, and eviction begins at 15.8. Stuck ones had 11.8 at the median, and the rest 11.7 |
| A relay's table doubling | It doubles in 256 pieces, at different times. Relays with 12 to 20 million keys rose in the same second |
| Shard 8 | Its trouble came 4 s after the first waits, and five caches logged it |
| Stores, or their networks | Their threads stayed near 55%, and their packets and the CPU outside Hence fell |

## What the code does

1. **A relay is left after 150 ms of silence.** Each shard decides alone, so a gap in the cache's own network costs it all 21. So do two turns of over 150 ms, as the clock runs on while messages wait.
2. **A moving shard is sent whole records** until its keys are listed. With every shard moving, one thread looks up every key that the fleet writes. [We expected](caches-at-the-peak.md#what-is-left) no cache to keep up with that, but thought that only a change in the number of shards could cause it.
3. **A cache lists a million keys a second at most.** With 63 million, moving every shard takes over a minute. Going home takes another, and a further move begins its list again. So 17 s was too short to recover.
4. A cache that is further behind than its next relay remembers empties the shard. Its frontier stands until those keys are evicted.
5. Gateways turn to neighbours, whose caches lack those users. We guess that this, and the drivers' retries, spread the trouble.

## On one machine

[A patch](runs/why-the-peak-collapsed.patch) has `hence-growth` charge the cache for its CPU time, times `--slowness`, and stall something once. At 2 its thread is about half busy, like the fleet's median, and at 3 nearly 80%.
Misses stop while it is over 200 ms behind. Each row is one run of a `quick` build on a crowded host, with `--caches 108 --relays 63 --ledgers 24 --rate 13000`, and `--stall-ms` and `--stalled-relays` as shown.

| What stalls | Slowness | Relays left | Then |
|---|--:|--:|---|
| The cache, for 700 ms | 2, 3 | 0 | It catches up within 2 s |
| One relay, for 700 ms | 2 | 1 | It catches up within 1 s |
| **All 21, for 250 ms** | 2 | 21 | **Full, and 1.1 s behind after 8 s** |
| The same | 3 | 24 | **Full, and 3.4 s behind after 8 s.** It then moves three shards again, empties them, and stands still |
| The same, keeping relays while most are quiet | 2, 3 | 0 | It catches up within 1 s |

Its spare relays were resting, and so remembered less than the fleet's did. `subscription/tests/long_turns.rs` has the other way in: with turns of 160 ms, a cache leaves 147 relays in 20 turns, though each speaks in every turn.
No earlier check could see either. The simulation's turns take no time, and `hence-growth` moved one shard.

**The last row's change is in the patch, and has not landed.** It has met no fault test. It covers only silence, and not the two limits of 500 ms, and it would not help if a zone's relays really failed.

**Not known:** what began the waits at 19:19:01, which limit each cache ran into, and whether the fleet would have recovered.

## Why caches keep growing

A key goes only for want of room, or after 32 changes with no read, or 255 for a number. A post that has left every page never changes, so it stays with its two counters. The fleet makes about 26,000 posts and replies a second.
Over the run, a cache had been pushed 31 million keys and had fetched 34 million. The median held 63 million at 187 bytes each, and gained 70,000, or 13 MB, a second.

In steady running that cost little: the median cache's thread went from 51% to 59% in the step, and the median relay's from 30% to 40%. A relay watched 15 to 18 million keys.
**The real cost is that a move takes as long as the cache is large,** though a warm one had only 14 million keys.

The largest would have been full within two minutes, and the median within five. By the code, a cache then takes its oldest segments, keeps the rows that were read, and tells relays to forget the rest.
It would stay near 85 million keys. **No fleet has run with full caches,** and that work falls on the same thread.

## What to do next

1. Log and count each move with its reason. Add gauges for how far a cache is behind, and for its moving shards.
2. Blame no relay while most are as quiet, or while the cache has messages waiting. That goes for all three limits.
3. Make moving every shard affordable. Let a relay keep a departed cache's watches for some seconds, so that it can resume with no list. Go home one shard at a time. A cache that keeps falling behind should start empty at once: it warms in about 80 s.
4. Drop rows that have gone unread for some minutes, even with room to spare.
5. Keep the stalls in `hence-growth`. Then run the peak for 15 minutes, so that caches fill, and cut off a zone's relays.
