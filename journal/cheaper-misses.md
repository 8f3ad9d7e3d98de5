# Cheaper misses, and what did not help

**Problem.** Misses cost 37 µs a request against a floor of 5, and cold pages are the p99. The profile of a store is flat: a turn answers about three keys with cold caches, and no function of its own has 3% of it.
**The floor was not approached.** Unless it says otherwise, these are local clusters of 200,000 users on five or six cores of a crowded host.

| Tried | By itself | |
|---|---|---|
| A store skips its housekeeping in turns that only reads cause (bf65542f) | About 3% of its thread, going by the profile before. Not measured after | Kept |
| A directory of a table's segments (afbdc496). Interpolating was far off, as a table has gaps between its store's ranges | Finding a place went from 4.5% of the thread to under 3% | Kept |
| The cache server wakes an executor once for all its reads, or after 1.5 ms (a04a0ebe) | Nothing, in turns of 2 s at 17,000 requests/s | Removed |
| An executor holds its misses until its batch is done, or for 3 ms (the same commit) | 6% of the cache server, under 1% of a request. The driver was too starved for p99 to tell | Removed |
| The worker that fell idle last reads first (1c907db9) | With no file cached, stores took 86.9 µs a request against 86.4 | Removed |
| At most one packet to a store in each quarter of a round trip (56198690) | Simulated, with round trips of 12 ms and 1,000 misses a second: 0.32 packets a miss. It does nothing under 2 ms | Kept |

The last is for fleets. On 49 machines a get carried four keys, and packets were what lengthened round trips.

**One trip for a cold page was not built.** A page reads its user, then the posts that the feed names, then their parents, and those lie on different stores. The cache server could learn to follow a feed's entries
itself, which saves the executor's wake-ups but no round trip, and fetches the entries that a merge would have dropped. Stores could forward the read, which makes two trips one and a half.

**With no file in the kernel's cache**, which is worse than holding four times one's memory, stores took 84 µs a request at 12,000 a second, against 43. Cold pages' median went from 6.4 ms to 9.9, and reads' p99 from 23 to 27.
Nothing was refused. Over half of the workers' time was the kernel's, on a virtual disk.

## Beside a fault

**A stalled store.** `scenario slowness store --rate 6000 --users 20000` stops a store for 300 ms of every 330. With [races](bugs/slow-store-keeps-its-reads.md), reads' p99 was still 99 and 40 ms in the first two seconds.
A replica in another zone is seldom asked, so one that had once been late stayed suspect for good, and hedges passed it over for 100 ms. Since 67b8f405 that wears off. In two runs the first second then had 14 and 12 ms.
One of them had no second over the limits, and the other three, of up to 40 ms. The host was noisy enough to break them before the fault too.

On 49 machines, readers ranked a store last 238 times with no fault. Going by the code, only late gets were compared, so any store that was asked often had a debt. Prompt answers now count too.

**A refill.** Each of a store's four copying threads could take two fifths of a core, however full the machine. At 11,000 requests/s on five cores, a storage node was killed, its 580 MB wiped, and it was started again. One run each; none refused a request.

| A page may be delayed by | The copy took | Reads' p99 in each second from the kill, ms |
|---|--:|---|
| 8 ms, as it was | 4 s | 80, 210, 71, 33, 27, 8, 10, 7, 10 |
| 100 ms, with pages of 256 KB | 6 s | 76, 9, 13, 17, 23, 12, 10, 7, 8 |
| **400 ms** | 9 s | 12, 58, 9, 11, 10, 9, 15, 13, 10 |

The second of the kill or the restart is still over the limit. What was kept (de864a64) differs in two ways that were not measured: a copy's first page stays at 8 ms, and so do all while some range has only one whole replica.
