# Why losing a zone's relays took minutes

**Problem.** At the whole peak, with caches of 39 million keys, a third of the 57 relays were killed. At once 30% of all requests were refused, and shards were still moving 190 s later.

## The cause

Each surviving relay took 5 to 20 moving caches. Its thread went from 30 or 40% busy to between 50 and 100, by about 1.7 points for each. A cache's frontier is its slowest relay's, so one full relay held up a whole zone's caches, and their
executors refused calls while nearly idle. Caches that had not moved suffered as much as those that had.

- **A relay went through whole records for each moving cache.** It knew which records wrote a tag, but not where. Nearly every fan-out reaches every cache, so it hashed nearly every id again for each.
- **Lists were paced to take minutes.** A cache paused 4 µs for each key, which is 156 s for 39 million. We had taken a slow list to be free, since nothing waits for it. But until it is in, the cache is sent every tag that the fleet writes,
  which is about 25 MB a second and a tenth of its thread.
- **The model hid the first.** In `hence-growth`, moving caches answered that they held none of the written keys. They now hold 4 in each 100 at that size.

## The options

The command was `hence-growth --caches 100 --relays 57 --ledgers 20 --rate 13800 --move-seconds 3 --lose-zone`, with the old way and the new on one core at once. Each pair ran once.

| Finding moving caches' changes | Samples of a profile: the old way; the new | |
|---|--:|---|
| Regroup each tick's records once, for all keys, and pick from that | 561; 539 | One such batch costs about five walks, and the model has few caches moving at once. It needs a cache of batches too. Removed |
| **Keep each written key's place in its record** | 784; 359 | Chosen. It takes no more memory, and also serves a watch that begins in the past |

Both ends now earn each piece of a list by time between their turns (`flow::SpareTime`): 0.4 µs for a key in the cache, and 0.5 for a tag in the relay. A thread that never rests goes at the old, slow pace.
By reckoning, a cache that is half idle lists 39 million keys in 45 s, and a relay that is 60% busy takes ten such caches in 50 s.

On real processes, a zone's three storage nodes were killed at 9,000 requests/s, with caches of 900,000 keys. The move took about a second, the caches kept their size, and no call was refused or answered wrongly. That is far too small to show the gain.

## What is left

- A relay still sends every written tag to each moving cache, though the list goes by place and a part of it is in.
- With 19 relays in a zone and 12 shards, some shards have one relay in each surviving zone, and those get 20 caches on top of 34. That is about half as much work again, whatever a move costs.
- When a ledger stalls, executors that refuse most calls let 250 a second read from the stores. Those are behind too, so this only loads the cache.
