# Ordered feeds

## The problem

A feed was in the order of commits. Murmurline's ids are made when a call begins, so two calls that overlap can commit in the other order, and
a merge of the newest 25 then missed a post. The app mended that by reading whole inboxes and a memo of each outbox. That was right, but
a profile showed it to be the whole of a regression from about 163 µs a request to 185, with four times the p99 and 44% more memory in caches.

## Options

| Option | Why not, or why |
|---|---|
| A new kind of family | The kind is in a family's hash, so an existing feed would start empty |
| The order in the map, for stores and caches to look up | Replicas would learn of a deploy at different times, and fold the same records differently |
| A key is ordered for good once an ordered append has touched it | After a rollback, a plain feed would no longer respect causes |
| A fold that reads the feed and writes it whole | An append to an inbox would write 200 entries, where it now writes one |
| **The order in each append, and in each read** | Chosen. `keep` already travels so. A value stays a function of its ops alone |

A ranked append sorts the sequence, adds its entry and trims. A ranked read sorts what no ranked append has touched yet. So there is no migration.

## What was not obvious

- **Ranked appends do not commute when `keep` rises.** The greatest 5 of (the greatest 3 of A, and B) are not the greatest 5 of A and B. A run that is not the oldest
  cannot know what that drops, and replicas must agree however their runs lie. So a fragment whose appends differ in order, or raise `keep`, is
  a log of them, and is replayed once nothing older counts. Only a deploy makes one.
- **A window must say what it shows:** the top of the sequence, the top of a sorted one, or the greatest of an unsorted one. An append of the
  other order empties a partial window, which costs one miss.
- **An entry below a partial window cannot join it,** as entries that are not held may lie between.
- **JSON does not sort as its strings do.** `"a b"` is below `"a"` as JSON, since a space is below a quote. The first prototype had this wrong.
- **Repeats are kept.** To drop them, a cache would have to know whether an entry is among those that it does not hold, or else lose the size.

## What it costs

A feed in that mixed state is read whole by each miss, in memory, until a merge reaches its oldest run. A request that sees recent writes of the other order fetches the whole feed, which
is refused above 32 MiB. Ledgers do not rewrite a plain append that was held up over the deploy: it drops the least entry of a full feed, even if its own is lower.
Ledgers that lagged after a rollback would otherwise sort a plain feed.

## In the caches

- **Cleaning waits for the end of a turn,** and goes one segment at a time. A prototype of that alone took a third off p99 with long feeds.
- **An append to the top of a feed of over 1 KB is a patch.** An earlier trial patched from 256 bytes, and gained 3% with short inboxes at the price of a second row for each reader, so those are still copied. An entry that
  belongs further down still has its feed written again.

| `hence bench`, 200,000 users, once each | Rate | Executor, µs | Cache, µs | Gateway, µs | Memory, MB |
|---|--:|--:|--:|--:|--:|
| One build: whole inboxes | 16,000 | 56.2 | 17.5 | 43.9 | 1,768 |
| The same build: ordered feeds, and the short path for a reader with no filters | 16,000 | 50.1 | 18.2 | 46.7 | 1,535 |
| Whole inboxes, before these two changes | 24,000 | 59.7 | 23.2 | 41.7 | 1,846 |
| Whole inboxes, after them and others' to the cache | 24,000 | 59.8 | 20.0 | 43.0 | 1,973 |

The gateway's work is the same in each pair, so it shows the host's drift. The two changes were not timed apart, and their gain in p99 was not confirmed: the last run had 54 ms against 17, and a third, with ordered feeds,
stalled for seconds. The host was running the whole test suite by then.

## Checks

`lattice/tests/feeds.rs` compares every short cut with the definition. The models of the store, the cache and the overlay change order and `keep` as they go.
The simulation has `--focus ordered-feeds`, with clears, dates, imports, watches and restores. Its seed 11 first failed for a fault that was not in feeds: a live query waited for
an expiry by the date, and not by cluster time.

The new op changed the fingerprint of a ledger's folder, so for twenty minutes older ledgers were refused. The tests of stored data would have shown that, and had not been run.

`large_feeds_are_dropped_if_too_many_would_be_copied_in_each_tick` failed once appends became patches. It now appends below the top, with the same limits.
