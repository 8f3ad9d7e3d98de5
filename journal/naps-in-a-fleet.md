# Naps, and a miss's trips to memory

**Problem.** Caches cost 9 µs a request on one machine, 44 on 49 and 60 on 201. [The last look](full-caches-and-cheaper-fills.md) found no function over 4%, and put the rest down to packets.
A profile with real round trips shows two larger groups: wake-ups, and tables that a burst had left large.

**The method.** One serving node, 21 storage nodes and 7 shards ran on five cores of a crowded host, with untrained builds. A tunnel in user space made a round trip 3.2 ms. Of 6,000 requests/s, 30% were cold pages of 15 keys,
so the cache missed about as many keys as one at the peak does. Ways that could be switched took turns of 2 s in one run, three or five times. Others ran once each, and executors, which did not change, show the host's drift.

## What each change gains

| ms of CPU a second | The cache's thread | Its sender | Executors | A cold page's median; p99, ms |
|---|--:|--:|--:|--:|
| As it was | 337 | 201 | 738 | 13.4; 31.7 |
| All but the naps | 289 | 175 | 753 | |
| With the naps | 262 | 161 | 761 | 15.1; 32.8, over both rows |

- **Tables shrink.** Warming left room for tens of thousands of reads under way, so each of a miss's lookups waited for memory. Those tables had 16% of the thread, and now have 7%.
- **A shard's reads lie in lists,** in the order of their ids, and a fetch visits only its own shards.
- **A turn looks at the relays only when something is due.** That went from 4.2% of the thread to 2.2.
- **Sender threads have the allocator's cache,** and an empty set is decoded without allocating. The allocator had 12 to 19% of each sender. This was not measured by itself.
- **While the budget of packets is spent, they leave on a beat.** In the runs above every packet waited for a beat, which was twice as long. That saved 3%, and made most of the cold page's longer median.
  With a shorter beat for all packets, `a_lost_machines_users_move_to_cold_caches_without_a_refusal` failed with a p99 of 20 ms. So a packet that the budget allows now waits for no beat, and the table was not measured again.

**Stores and relays nap too.** One store was sent 5,500 gets a second and one relay 2,400 messages, each in a packet of its own, at random times. These are sums over all six of each:

| ms of CPU a second; wake-ups a second | Without naps | With |
|---|--:|--:|
| Stores, with their senders | 533; 9,300 | 442; 6,800 |
| Relays, with theirs | 215; 4,600 | 189; 3,700 |

That is 9% of a core for each store. A get waits a quarter of a millisecond more at its store, and as long on each way through the cache. With 1,300 turns a second naps gained nothing, so a role takes none below about that.
On one machine [they had gained nothing](cheaper-misses.md), as cores are then seldom asleep. Stores and relays nap only with several shards, and a cache only if stores are 2 ms away.

**One machine shows no clear gain.** At 22,000 requests/s on five cores, caches took 1.36 and 1.75 times the ledgers' CPU before, and 1.40 and 1.37 after. The host was overloaded in all four runs, and other roles had changed too.

A large cache also keeps one free segment for each sixteen in use, where it kept eight in all. Releasing the rest had split 35 of one log's 210 huge pages in two minutes. The gain of that was not measured.

## What failed

| Tried | |
|---|---|
| All stores' packets leave together, in rounds ([the patch](runs/naps-in-a-fleet.patch)) | We expected a page to wait once and not for the last of ten stores. In the simulation of the peak, a cold page's median, 85th and 99th percentile went from 23.6, 31.9 and 46.7 ms to 24.1, 32.5 and 48.1. A second trip begins just after a round has left. Warming was slower |
| In those rounds, hedges count as urgent | 24.7, 33.5 and 49.1 ms |
| Sender threads look at their sockets once in 300 µs | The cache's sender gained nothing. Those of quiet stores and relays took 15% more, as each window ended in another wake-up |

## What is left

- **A cold page has the same keys, stores and trips.** The budget of packets adds 6 to 8 ms to it among 69 stores, and no order of sending takes that away. By reckoning, choosing replicas from all zones as a packet leaves would save 2 ms.
- **A cache that is still growing takes a fifth of a core to zero fresh pages** on the lab's machines. Most of its rows are posts that no page will show again. Dropping those while there is room was not built.
- The id is still not the unit of caching.
