# Warming a wide fleet

**Problem.** The peak's caches need about 2 billion keys. On [193 machines](why-the-peak-failed.md) a store gave 64,000 a second, and gateways' windows stood at 25 while no thread was full.
**None of the figures below is from a fleet.** Real processes ran on a crowded host, with their files in memory.

## A store

**We guessed wrongly that an id's keys were looked up one by one.** A get already found and checked an id's block once. Under `hence bench warm` a key took a store about 3 µs, and the profile was flat:
the kernel's copy of the block had 7%, finding its page 10%, and the index about 9%. So a cheaper lookup could not gain much, and more cores could.

To hand one get to a worker costs more than to answer it. A flooded store now hands over 256 keys at a time. It keeps those that have changed since their fold, so a batch needs none of the history.
`costs flood 1000000`, twice each way, with no network:

| | Keys a second | The serving thread, µs a key | Other threads |
|---|--:|--:|--:|
| On one core, which has no batches | 280,000; 252,000 | 3.2; 3.5 | |
| On six | 531,000; 547,000 | 1.4 | 3.1 |

So a key costs a third more CPU in a flood, and nothing more otherwise. The sender thread, which encodes every answer, should be the next limit. A batch reads its cold blocks together; that was not measured on a disk.

## Windows, with gateways in the loop

`cargo test -p hence-sim --lib wide_fleet::table -- --ignored --nocapture` has 63 stores and a serving machine in each zone, which stands for 35. One host in eight stalls for 16% of the time and has a queue of 6 ms on the way.
The others stall for 4%. *Warming* keeps 384 cold pages of 11 ids outstanding at each gateway, and gives the share of the stores' time that they were given work for. Stalls leave at most 0.95.
*The peak* is 14,400 reads a second at each machine, of which 6.5% are cold pages and a quarter miss one id. No row refused a call. Each is one seed, and one change by itself unless it says otherwise. [A patch](runs/warming-a-wide-fleet.patch) has the trials.

| | Warming | With a store of each zone at half speed | A cold page at the peak: median, 85th and 99th percentile, ms | |
|---|--:|--:|---|---|
| As it was | 0.76 | 0.68 | 25.5, 33.7, 48.8 | |
| A read reports its gets' mean wait, not the longest | 0.86 | 0.80 | The same | Kept, but never under a quarter of the longest |
| A page's first trip always leaves next | 0.69 | 0.60 | 23.2, 31.8, 46.6 | While warming, those take the whole budget |
| It has a head start of 10 ms, with the mean wait | 0.85 | | 23.6, 32.0, 47.2 | Kept, as 12 ms |
| The oldest get's packet leaves next | 0.72 | 0.63 | 25.8, 34.3, 45.6 | |
| Hedges leave next | 0.74 | 0.66 | 27.0, 34.1, 47.6 | |
| A store is not suspected when first late | 0.74 | 0.66 | 25.1, 33.6, 48.6 | |
| Hedges all go to one other zone | 0.76 | 0.68 | 25.4, 33.9, 48.6 | |
| Hedges at the 97th percentile, not the 94th | | | 25.4, 33.6, 46.9 | |
| 5,000 packets a second, not 3,300 | 0.80 | 0.73 | 21.3, 28.2, 39.0 | This simulation does not charge for packets, and a fleet does |
| **All that was kept** | **0.84** | **0.81** | **23.7, 31.9, 45.6** | |

A store at half speed was given 0.46 of a sound one's time, so it was full and its replicas had the rest. With queues of 30 ms at the busy hosts, warming went from 0.69 to 0.77, and the peak's p99 from 38 ms to 36.

**Timing one get of each packet (6e9eae59) lost.** A packet's gets fare alike, so the estimate of round trips sees only the last packet or two, and we guessed that this caused needless hedges. Timing one gained nothing here.
It also followed a surge more slowly: `a_step_from_no_executors_and_cold_caches_keeps_nobody_waiting` failed with 5 seeds of 16. That test is near its limit anyway, and fails with 1 of 16 both before all these changes and after.

On [a rehearsal](runs/before-the-second-peak.md), the network that was full was a serving machine's own. So the budget now halves as the way to all stores grows from 12 ms to 24.
By our reckoning that saves up to 1,700 packets a second, and costs a cold page up to 8 ms if they were not the cause. Neither was measured.

## A cache's thread

`hence-growth --caches 104 --relays 63 --ledgers 24 --rate 100 --cold-pages 4000` has a cache miss 168,000 keys a second, which takes about 85% of its thread. A third of that begins fetches, a quarter takes relays' answers,
a fifth lends the values, and a tenth takes stores' answers. Most of it is waiting for memory. The host's speed wandered, so this is the cache's time over the relay's, in three turns:

| | | Mean |
|---|---|--:|
| As it was | 11.2, 10.9, 10.8 | 11.0 |
| The table of expected keys, which had 12% of the profile, is smaller and does not shrink in each tick | 10.1, 11.5, 11.1 | 10.9 |
| And an id's range is found once, and a fill's lines are loaded ahead | 9.7, 10.1, 10.9 | 10.2 |

Both were kept, but neither gain is clear of the noise. An executor spends three times what the cache does on a cold page, on running its cards, and was not changed.

## Not done

- **On one machine, misses cost about what they did:** 37 µs a request, against a floor of 5. There a turn has a few keys, and [wake-ups and packets](cheaper-misses.md) are the cost. It was not measured again.
- **Calls that would hit are still refused along with those that miss.** A gateway cannot tell them apart without running them, and on a fleet many warm calls miss one key.
