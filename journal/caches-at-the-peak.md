# Caches and relays at the peak's size

**Problem.** On 49 machines the busiest cache's thread was 61% busy at 12,000 requests/s a machine, and the busiest relay's 34%. Both grow with the fleet, and the peak has
four or five times the caches. The aim was every such thread under 70% there, also while a relay's caches move. A fleet of that size can be paid for about once.

The fleet's profiles said that changes were only about a third of a cache's thread. The kernel's work on packets was nearly another, and misses the rest.

## A measure

Clusters of processes on one host say little. With 7, 14 and 28 of them a request cost 2,700, 2,500 and 2,300 µs, nearly all for waking idle nodes. A straight line through those gave
caches 22,000 µs at 3,000 machines, and all roles together 2,300, so `scripts/growth roles` no longer extrapolates.

`hence-growth` gives one real cache server and one real relay a whole machine's load, and plays the rest. At 28 caches a request has 3.4 changes and 1.1 pushed rows there, and had 3.4 and about 1.2 on the fleet.
**Its times are too low**: the cache took 24 to 36 µs a request, as the host's load varied, against the fleet's 41, and the relay 9 to 14 against 17. At 4 caches it took 13 to 17 against 29.
It has no executors to contend with, its caches hold a quarter of their posts, and the kernel is a price for each packet. So it is used for ratios, with both sides on one core at once.

## Before and after

"After" includes ledgers that close every second tick in a large fleet (3d3b335b). Both are `quick` builds, run once.

| Caches, relays | Changes a request | Cache, µs a request | Its thread, and its sender, % | Relay, µs a request | Its thread, and its sender, % |
|---|--:|---|---|---|---|
| 4, 3 | 1.7 | 15.4 to 14.8 | 18 to 18 | 5.3 to 5.3 | 8 to 9 |
| 28, 21 | 3.4 | 29.8 to 30.7 | 36 to 20 and 17 | 10.9 to 8.3 | 18 to 10 and 3 |
| 110, 51 | 7.5 | 46.6 to 41.6 | 64 to 32 and 25 | 18.4 to 12.8 | 54 to 25 and 12 |
| 141, 66 | 8.7 | 54.7 to 46.5 | 58 to 27 and 22 | 24.2 to 15.2 | 55 to 21 and 13 |
| 3,000, 450 | 60 | 299 to 228 | 15 to 5 and 6 | 234 to 142 | 78 to 23 and 24 |

The first two have 12,000 requests/s a cache, and the rest 1.5 million in all. The fleet's busiest threads were 1.7 and 1.9 times the second row's. By that, **the busiest cache at 110 would have
been 108% busy and is now 54%, and the busiest relay 100% and 47%.** An earlier pair of runs gave 56% and 50%. These are projections.

**A request still costs more as caches are added**, and its changes are as many as they were. Only the load on the busiest thread has halved.

## The ways out

| The cache's µs a request, and its thread's %; then the relay's | 28 caches | 141 | 3,000 |
|---|---|---|---|
| One thread, every tick closed | | 47.9, 51; 18.7, 43 | |
| One thread, every second tick | 25.1, 30; 7.8, 13 | 40.1, 43; 14.1, 32 | 193, 10; 135, 45 |
| **With sender threads** | 30.0, 19; 8.3, 10 | 45.4, 26; 14.5, 20 | 220, 5; 138, 22 |
| The same, with 11 shards and not 22 | | 41.3, 25; 17.0, 31 | |

- **Sender threads cost CPU, and are kept for the room that they give.** One thread would be about 73% busy at 141. On real processes, with 4 shards, one cache at 6,000 requests/s and 30% of pages missing, the cache took
  about 35% more CPU than before all this, and the relays 16% more, with p99 no worse. Each trip of a miss wakes two more threads. So links to stores move only once the cache's thread has been busy, and with one shard nothing does.
- **Fewer shards** spare the cache packets, and give each relay more writes. The relay would then be the limit.
- **Dropping keys that change more often than they are read** is the one way that bounds the changes. It was [built, and lost](caches-in-a-fleet.md#changes-for-each-request) at every size, as a miss costs as much as dozens of changes.
- **Joining a counter's changes over longer** was not built. A post with 10,000 readers gets under two reactions a second, so there is little to join.
- **Counters changed in place** were not built. Appending and cleaning rows is about a sixth of the thread, and older snapshots and memos' handles rest on rows that never change.

## What each step gained

| Step | By itself |
|---|---|
| A relay answers in its tick's packet (5ac89ee4) | At 141 caches, its packets fell from 19,500 a second to 14,500, and a cache's from 18,400 to 16,300 |
| Prefetching segments' entries, rarer looks at a number's hint, a short path for pushed rows (40738424) | With the step above, 6 to 8% of the cache's time outside the kernel |
| Fewer passes over held changes, a pushed row watched for all caches at once | 2 or 3% of the cache's, which is near the noise. Nothing of the relay's |

We had hoped for half of a change's cost. It remains two waits for memory, for the index and the row, which prefetching only moves.

## A relay dies

A cache read all its rows to list one shard's keys, and a dead relay's caches all listed at once, each being sent its own encoding of every record. Now the index goes by place, a relay asks for
2 million tags a second at most, oldest cache first, and a tick's records are encoded once. With 141 caches, each as full as at the peak, at 60% of its rate:

| Thread busy, % | Before the death | During the move | For |
|---|--:|--:|--:|
| A cache, before | 43 | 95 | 2 s |
| A cache, now | 18 | 27 | 1 s |
| The relay that takes over, before | 46 | 152 | 1 s |
| The same, now | 15 | 42 | 4 s |

Virtual time does not stretch when a thread is over 100%, so the old figures flatter it: real moves took 15 to 45 s. Scaled as above, the relay is now 65 to 80% busy for those seconds.

## Mistakes

- **A sender thread that loses its core looks like silence from every relay.** The cache would have left them all. It now waits until its sender has written a probe (rule 712).
- **A sender hid its role's backlog.** It read on however far behind the cache server was. It now stops 4 MB ahead. Both were found by reading.
- **Pushes that wait for a tick are late when the tick is long.** `scaling.rs`, whose tick is 40 ms, failed with 21% of timelines missing in place of 5%. They wait only at 10 ms or less.
- **Two scripted races for rule 50 passed without the rule.** One needed a watch to begin within a millisecond. In the other the relay seems to have held the row already. Both fail without it again.

## What is left

**A change in the number of shards** has each cache take every record of the fleet while it lists its keys, for some 15 s by the rates above. At the peak that is 2 million ids a second, which we expect no cache to keep up with.
It was not measured. Draining a relay or adding a third can cause it, and a relay's death cannot. Shards that split and join in pairs would move one at a time.

A cold page's packets to stores are now most of a cache's sender. Links to stores never move back from it.
