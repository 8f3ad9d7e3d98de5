# Slow relays, and moves by tags

**Problem.** [A fleet that grew tenfold](runs/a-thousand-machines.md) collapsed and did not recover, and so had [the peak](why-the-peak-collapsed.md). The causes had only been inferred.

## The reproduction

`testing/sim/tests/read_path/crowded_relays.rs` has 18 caches of 1,200 keys, 9 relays and 3 shards. A relay pays 150 µs for each message to or from a cache and 0.5 µs for each byte, times a slowness. A cache reads again whatever it has lost. Each figure is one simulated run.

| | Before | After |
|---|---|---|
| All relays are 30 times as slow for 10 s | No move | No move |
| 150 times | 105 subscriptions and 8,140 misses. **3 s later a cache was 9.9 s behind** | 3 subscriptions, no miss, and up to date |
| 400 times, with turns of up to 9 s | Not reached | About 35 subscriptions. It is up to date within 10 s |
| A zone's relays freeze while the rest are 15 times as slow | 57 subscriptions, 6,925 misses | 18, which is one for each shard that lost its relay, and no miss |
| A cache is paused for 8 s, and its relays die | All 1,200 keys are lost | The 157 that changed |

## On real processes

`scripts/evening` ran on four crowded cores, with 9 relays, `--leasing brokered --lease-ms 2000`, and 500 requests/s. It grew from 18 serving nodes to 36. Then every relay's thread was given idle priority for 15 s, on one core beside a spinning process.
The old build was a release and the new one a development build, so their latencies cannot be compared. Each column is one run. None had a wrong answer or a refusal.

| | Before | After | With the longer wait for a stand-in |
|---|--:|--:|--:|
| Leases that lapsed | 93 | 0 | 0 |
| Shards that moved | 362 | 43 | 9 |
| Shards that were emptied | 94 | 1 | 1 |
| Drivers' retries | 519 | 39 | 10 |

In both new runs the emptied shard had gone to another shard's relay, which was starved too and has no history of those keys. In the first, the 18 new gateways passed their health checks over 15 s.

## The causes

1. **A cache left a relay without knowing of a better one.** A relay whose turns passed 150 ms lost its caches, and so did the next.
2. **A move was dear for the relay.** It sent whole records, or looked up every written key once for each moving cache.
3. **Moves left work behind.** Each 64 slots had a table of their own, and every write was looked up in all. Each departure began its table's sweep again, so under constant moves no slot was freed, and tables were only ever added. This was found by reading. It would explain why relays were 92% busy after the shrink.
4. **Probes were load that nothing slowed.** This was not suspected. The first fix still collapsed, with 52 subscriptions, until probes waited for their answers and races backed off.

## Moving a shard

| Option | For the relay | For the cache | |
|---|---|---|---|
| Whole records, until the list is in | Their bytes for each cache | Too much for more than one shard | Removed |
| Tags of unlisted keys, which are dropped | A lookup for each write and cache | Loses just its hottest keys | Removed |
| Keep a departed cache's watches | Nothing | No help when a relay dies | Not built |
| **Send the tags, and replay those that the cache says it holds** | 8 bytes a write, and the changes that it would send anyway | A lookup for each write, and its frontier is a round trip later | **Chosen** |

A list still takes as long as the cache is large, but nothing waits for it. Tags are kept for two minutes, so a late move drops only keys that changed.

## Leaving a relay

A relay is left only for one that has answered a probe since the trouble began. The wait grows with that answer's time, and with the relay's own recent silences if the other is busy. A gap in the cache's own network thus moves nothing, so relays that fall silent together now get 500 ms and not 800.

## The rest

- **Brokers** run on their own thread. A new role in the map would have needed heartbeats and a migration, so the relay refers gateways to it. With every relay's turns at 300 to 600 ms, the simulated evening has no lapse.
- **A relay's table is bounded.** The relay could not just drop watches, as a fill that is under way would then be cached unwatched. It asks, and the cache's own `Forget` ends the watch.
- **New gateways take turns** to pass their health check (`control/src/turnstile.rs`). A gateway alone cannot know how many others are starting, so controllers decide. Its rates are reasoned. The slower one, for stores that are behind, has been tested only against a model of the reports.

## What else it broke

A cache server judged its own lateness by whichever timer came next. The new timer for probes is set 75 ms ahead, so one with turns of 50 to 80 ms looked punctual, and `executors_leave_a_late_cache_server…` failed. It now has a timer of its own for that.

`crowded_hosts_and_uneven_links…` failed three times on the way, with a p99 of 205 ms against 200. It passed on eight seeds after other changes had been merged, and no cause was found [until later](a-fleet-short-of-cpu.md#a-test-that-failed-by-a-few-milliseconds). `scripts/break-rules` has not been run since rules 11, 34 and 48 moved to new code.

## Tests that were replaced

An independent check by a model found the two about large caches stricter, and the one of rule 712 in line with the design. It noted that the last one's limits were raised after it had failed.

- `rule_712_a_cache_leaves_silent_relays…` silenced every relay and expected a move, which is now the fault. It silences the relay in use.
- `if_a_zones_relays_die_it_takes_one_shards_records…` allowed 1% of keys to be dropped. Its successor allows none, and one move for each shard.
- `…if_all_are_silent_for_a_moment` counted relays that sent records, and now counts subscriptions.
- The new test at 150 times first allowed no move at all, and failed with one. A relay's first long turn cannot be told from its death while another is still quick, so it allows 5 of 54. Its case of 400 times first had the same limits, failed with 32 moves and 6,182 misses, and then asked only that the overload drain. [Both have their first limits again](a-fleet-short-of-cpu.md).
