# New rows: pushing against fetching

**Problem.** With 500,000 users and 40 caches, relays cost 165 µs a request and stores' reads 170. Of the ids that were
missed, 71% were posts that the relay had just seen written, and a third of timelines waited for a miss. A cache heard
that an inbox had a new entry, and then had to ask for the post that the entry named.

## Which rows

A record says all that there is to know of a register that it puts, so the relay can send that without a store. But a
timeline also reads the post's counters, which no record has written. A page that misses those waits just as long.

| Option | |
|---|---|
| A `clear(id)` op, so that the record writes the counters too | Exact, and needs no store. But every app must be changed to use it, and must know why. Not built |
| Send rows whose id occurs in the feed's entry | Precise, but blind to an id such as `"post:" + n`. Not built |
| **Learn from misses what is read under the same id**, and read that from a store once for each relay | Needs nothing of the app. Chosen |

The trigger is a record that adds to a watched feed, set or map. Its small puts go to the caches that watch that
collection, if anyone has ever read their family, and if there are at most eight.

The first rule that we thought of was "companions are what comes with half of the register's misses". It defeats
itself. Once new posts are pushed, most remaining misses are of quoted parents, which are read alone. The counters fall
under a half and stop being pushed, and as the post is never missed again, they are never learnt again. So only misses that
came with *something* count.

## Pushing against fetching

All three sides are in 460f986, behind `--push-rows`, which e7a19c3 removed. *Fetching* has the relay keep the new rows and their companions, so
that a miss needs no store. 25,000 users at 3,000 requests/s, three runs each ([all figures](runs/pushing-new-rows.txt)):

| | 3 caches: neither | fetching | pushing | 40 caches: neither | fetching | pushing |
|---|---|---|---|---|---|---|
| Returning users' pages that wait, % | 7.3 to 7.6 | 7.4 to 7.6 | **2.2 to 2.3** | 31 to 33 | 32 to 33 | **6.8 to 7.3** |
| Reads' median, ms | 0.57 to 0.58 | 0.56 to 0.59 | 0.52 to 0.54 | 0.83 | 0.82 to 0.84 | 0.69 to 0.70 |
| Reads' p99, ms | 2.9 to 4.8 | 3.7 to 3.9 | 2.8 to 3.5 | 4.2 to 4.6 | 4.3 to 4.9 | 4.1 to 4.5 |
| CPU µs a request of gateways, caches, executors, relays and stores' reads | 344 to 350 | 339 to 351 | **325 to 333** | 678 to 685 | 667 to 688 | **637 to 644** |
| The cluster's memory, GB | 4.0 to 4.3 | 4.2 to 4.4 | 4.2 to 4.3 | 5.0 to 5.1 | 5.1 to 5.2 | 5.0 to 5.2 |

Folds are left out of the CPU, as they varied from 18 to 87 µs with no regard to the side.

**Pushing stays.** It takes away three quarters of the waits and 5 or 6% of that CPU, most of it in executors, which no longer
suspend and resume a call. **Fetching gained nothing**, which we did not expect. With few caches for each relay it mostly
moves the store's read earlier, and the round trip to the relay is what a miss costs. The stores had all their data in memory here.

**What this does not show.** The rate is low, so ticks and wake-ups are most of every figure. There were 8 users for each request a
second, where the target has 27, and with more a pushed row is more often evicted unread. A model had predicted that 3% of pages
would wait with 40 caches. We think that the other 4% miss a new reply's parent or a counter that had reached its push limit, but did not count.

**Pushing what is missed later gained nothing.** Over a quarter of trips to the stores are for a new post's empty list of replies, when someone first opens it. An outside experiment learnt such reads
from a sample of pushed ids, and pushed them too. Once misses went straight to the stores, we ran builds with and without it side by side on the same busy cores, at 8,000 requests/s and the target's proportions.
CPU a request was 208 and 269 µs with it, and 204 and 272 without. It was left out.

## A row that nobody asked for

A fill is safe because its read began a watch on the same ordered connection. A pushed row has no read, and that opens a race. A cache
may have a `Forget` of the same tag on the wire, which the relay takes after it has pushed the row, and which ends the new watch.
So a push says how many `Forget` messages the relay had taken, and the cache refuses a row that a later one names (rule 42).
Without that, the simulator finds a wrong value within a few dozen seeds.

## Hot keys

A counter that changes every tick, read one tick behind, went to a store every time. Its fill ended before the watch began, so neither the
cache nor the relay could keep it. Now such a fill is followed by a push of the key's current row, which puts it in both, and the
relay's cache answers earlier snapshots from the versions that it has replaced. Equal misses also share one read from a store (rule 43).

## Memory and CPU

A relay could keep 1 GB, most of it a second copy of what its caches held. It now takes 16 MB for each cache that it feeds, and with one cache
it keeps only new and pushed rows. A watch was a list of 32 bytes a key, which spilled to the heap with a fifth watcher. It is now a bit in a word, 16
bytes a key for 64 caches, and the relay's own cache has a bit there too, so a write costs one lookup where it cost up to four.
In a profile of the thread that a relay shares with a store, the relay's, cache's and follower's own functions were 6% and the kernel 39%, so we stopped there.

## Reads that can never fit

Four values of 18 MB on the same three stores were a 503 for ever. A store answered for one and said "behind" of the rest,
the hedges fetched that same one from the other two, and then every replica had had its turn. Asking again after progress had been
tried, and failed because a duplicate did not count as progress. Now a store says `Deferred` of what it left out. The relay keeps what
has come, stops hedging that read, and asks again until the values fit or are known not to.
