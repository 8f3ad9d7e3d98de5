# Moving a large cache

**The problem.** A cache that changed relay listed all its keys in one `Subscribe`, built in one turn, and the relay took
them in in one turn. An independent check found that with 10M keys the message did not fit a frame, so the cache server built it
again for ever. `hence status` and `/health` said that all was well. No test had a large cache.

## Options

Only the last was built. The others were turned down by argument.

| Option | Against it |
|---|---|
| Send the list in pieces, and replay the gap after the last | The frontier stands still meanwhile, and the relay keeps only 2 s of records. 50M keys take 13 s |
| A Bloom filter in place of the list | At ten bits a key it is still 60 MB for 50M, and takes a whole scan to build. Keys cannot leave it, and the relay would test one for each cache on every write |
| Send every changed key until the list is whole, and drop those entries | It loses the keys that are written most, which are also read most |
| Send every change until the list is whole | A change repeats its op for each key, so a fan-out that is one record becomes a million copies of its entry. The cache would answer each with a `Forget` |
| **Send whole records until the list is whole** | The cache server looks up every key that its shard writes, of all apps, for those seconds |

Records cost the relay no lookups, and can be no larger than what it takes in. The replay of the gap is the same message, so the relay's own code
for that has gone. Small caches move in the same way, and the simulator's list one to four keys at a time.

The list is a scan of the index, not of the log, whose cleaner moves rows into segments that a scan has passed. A piece is 8,192
entries, and the next is sent when the relay has taken it.

## Other long turns

These were found by reading, and now take short steps:

- Evicting one shard after a gap. The frontier waits until that is done.
- Giving the kernel a whole cache's memory after a reset.
- Dropping an idle app's rows, whose tags all went in one `Forget`.
- Lowering the limit.
- The relay's 256 tables of watches, which filled evenly and so doubled together. They now get unequal shares.
- The sweep of a departed cache's watches, which counted entries and not buckets, and never shrank a table.

## Measured

One machine, on loopback, with counters as keys. Two clients wrote about 95,000 cached keys a second, and three others read: hits, misses, and their own
writes. Each figure is the longest read in one run. The new code was built with `--profile quick`, and the old as a release.

| The relay | Before, 10M keys | Now, 10M (524 MB) | Now, 50M (2.6 GB) |
|---|---|---|---|
| is left alone | 13 ms | 6 ms | 4 ms |
| is killed | 2,807 ms | 12 ms | 35 ms |
| is left for the first choice, restarted | 3,196 ms, and the run never ended | 23 ms | 32 ms |
| is frozen | not measured | 58 ms | 62 ms |
| is left for the first choice, thawed | not measured | 16 ms | 30 ms |
| Time to list the keys | | 2 to 3 s | 12 to 14 s |

No move lost the cache's keys. After the four at 10M, a sample of a million were all hits, with the right sums.

**The goal of 100 ms is missed under far heavier writes.** With about 750,000 cached keys written a second, the longest read was 53 ms with no move,
63 ms after a kill, 139 and 190 ms on going back, and 173 and 231 ms after two freezes. Keys and sums were kept. It was not profiled. The likely causes are
the gap's changes, which were then applied in one turn, and the 700 ms of records that a resting relay takes in first. It has not been measured
since the gap was cut into pieces. A read of a client's own write must still wait for all of them.

An import empties every cache. The longest read was then 197 ms with 50M keys and 204 ms with 1M, so that does not come from the size.

**Not measured:** a cache of 16 GB, or real machines 2 ms apart. There each piece takes a round trip more, which for 50M keys is
another 12 s of listing. `sim/tests/read_path/large_cache.rs` moves a cache over a round trip of 60 ms.

**The gap is sent in pieces too.** It was one message of up to 32 MB, which is also the backlog at which a relay drops a cache. Records now wait
in a queue, and go a tick to a message while the connection has under 1 MB unread. Ticks are where relays cut joined changes, so a cache
can move again from the end of any piece.
