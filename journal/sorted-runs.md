# A store of sorted runs

**Problem.** With stores holding four times their memory, the cluster served 61 requests a second a core. Every append
read and rewrote its feed, a cold page went to the disk one read after another, every compaction rewrote large values,
and one flipped bit discarded a whole store. The [first choice of engine](store-engine.md) had been made on tmpfs.

**How it was measured.** `--example costs` is one store on a real disk, with every answer checked. All figures here
are from four cores of a shared virtual machine at a load of 35 to 65, so trust the ratios and the bytes. The kernel's
cache could not be limited there. "A quarter cached" instead evicts all but the newest quarter of the files before the
pages are read. The [runs](runs/sorted-runs.txt) have every figure.

## The engines

Each library had its best case: batches were sorted beforehand, untimed, and ingested as files, with no log. The program
is in bba9e38. One run each. The last column is what was then built, and its appends include sorting and encoding.

| The engine alone | RocksDB, leveled | RocksDB, universal | fjall 3 | Sorted runs |
|---|--:|--:|--:|--:|
| An append, 15.6M to 250,000 feeds: µs | 0.80 | 0.57 | 1.86 | 0.46 |
| Bytes that it writes | 191 | 109 | 274 | 120 |
| The newest 25 of a feed, cached: µs | 21 | 42 | 39 | 19 |
| Bytes written for each stored, loading 2 KB values | 6.0 (4 GB) | 2.9 (4 GB) | 6.0 (4 GB) | 2.8 (4 GB) |
| 20 posts from the disk: µs | 1,004 | 953 | 755 | 380 to 480* |
| KB that they read | 154 | 156 | 195 | 71 to 77* |
| Building it | 28 minutes of CPU | | seconds | |

\* A whole page, with the posts' counters and a feed, but eight pages at once. One at a time it was 600 to 800 before tuning.

The goals leave 0.77 µs for an append on one replica, of which taking in the record is 0.2 and sorting it 0.2, and 215 µs
for a cold page. RocksDB with merge operands did far better at appends than we had guessed, and would have met the floor
there. The libraries were further off on cold pages: they read one block after another, and the CPU goes in sleeping and waking.
RocksDB was built without io_uring and folly, which is how it overlaps reads across files; **that was not tried**.

Three things besides speed decided it. No library can say which keys a damaged block held. None runs in the simulation,
where the old engine was replaced by a map. And RocksDB would add a quarter of an hour to a first build on two cores.
The price is about 3,000 lines of engine that are ours to keep right.

## Reading the disk

Sixteen random reads of 2.2 KB, from a small C program, twice each:

| | CPU µs | Waited µs | KB read |
|---|--:|--:|--:|
| One `pread` after another | 545, 585 | 1,400 | 91 |
| `fadvise` all, then `pread` | 126, 123 | 300 | 91 |
| `RWF_NOWAIT` all, then `pread` | 131, 111 | 280 | 91 |
| Direct, in one `io_submit` | 82, 67 | 270 | 42 |

Direct reads win when data is cold, but a cache of our own would be a fraction of the machine's memory, and would send
to the disk what the kernel could have held. So the store does both. It asks `mincore` whether a block is cached, reads
it directly if not, and lets it into the kernel's cache on a second miss. We had meant to probe with `RWF_NOWAIT`, but
that starts a buffered read of its own.

## The index is the filter

A Bloom filter was the first plan. But a damaged block of a small, recent run spans nearly all places, so with only
a block's first and last key, one flipped bit on each of three stores would still have left keys with no copy. Listing
32 bits of every id's place costs two bytes an id more than a filter. In return there are no false positives, and a
damaged block costs exactly its ids. Everything else in a file is rebuilt or written twice.

## What is not blind

Sets, maps and versions read their head when they are folded, 64 keys to the disk at a time. A blind set would have to
count its members at each read of its size, or check every recent member against the oldest run.

A feed's size is in every answer, so a read of a feed needs the head of its fragment in every run until `keep` is reached.
That is why a cached feed now costs twice what it did, and why a wholly cold page takes more reads than it has ids.
Each entry carries its stamp, a quarter of its bytes, for the sake of cursors, removal and expiry.

## Knowing when to merge everything

Merging all runs whenever the newer ones outweigh the oldest bounds space, but by arithmetic it takes loading to
3.7 to 4.7 bytes written for each stored, though a load leaves no garbage. And tombstones weigh nothing, so it would not
notice a mass deletion. Places are hashes, so the store instead merges three slivers of all runs, writes nothing, and sees
how much would go. Slivers miss large keys, and [have since been replaced](garbage.md).

## Results

Three runs each, alternately; the range is shown.

| | Before | After | Ratio | Goal | Floor |
|---|--:|--:|--:|--:|--:|
| A post to 100 followers, on all stores: µs | 1,087 to 1,166 | 172 to 199 | 0.15 to 0.17 | 0.1 | 0.33 |
| KB that it writes | 157 | 28 | 0.18 | 0.2 | 0.5 |
| A page, a quarter cached, one at a time: µs | 1,092 to 1,268 | 415 to 571 | 0.38 to 0.47 | 0.25 | 0.5 |
| The same, eight at once | 733 to 897 | 327 to 413 | 0.43 to 0.46 | | |
| KB that it reads | 139 to 156 | 43 to 48 | | 80 | |
| Disk reads for its 21 ids (others shared the disk) | 16 to 29 | 18 to 20 | | 21 | |
| With nothing cached: KB, reads | 187, 22 | 74, 26 | | | |
| Heap meanwhile, with a setting of 537 MB | 524 to 604 | 98 to 261 | | | |

One run each:

| | Before | After |
|---|--:|--:|
| Bytes written for each stored, loading 10 GB | 12, in an independent check | 3.3 |
| Likewise, values of 42 KB and of 1 MB | 4.3 and 6.7 | 1.0 and 1.0 |
| A cold small read behind twelve of 1 MB: median | 9 ms | 0.5 ms |
| A post after 90 minutes, when feeds are full: µs, KB | | 233, 45 |

**Misses.** Both goals for CPU are missed as ratios. The old store costs half here of what it did in a whole cluster, as
ten minutes of posts still fit its cache. Of a cold page, about a fifth is threads waking, a seventh the kernel's
submitting, and the rest is spread thinly. Submitting from the serving thread would save the first, but `io_submit` can block.

**What it cost.** The newest 25 of a cached feed went from 9 to 20 to 25 µs. A set that takes 10,000 writes a second costs two to
three times as much to read: `has` went from 5 to 15 µs with 1,000 members, and from 10 to 17 with a million.

## What failed

- **Rewriting a table in place filled a gap that a merge had left** for a span copied in behind it. An assertion caught it in
  the first run of the tests.
- **A lane for large reads did nothing at first.** A small read still waited 6 ms, because a read learns that its value is
  large only after its row has come from the disk. It now changes lanes then.
- **Purging the stores was not enough.** A quiet ledger wrote to one segment for ever, and reused old ones without clearing
  them. Only a test that searches every file of a real cluster showed it.

## Room that the layout leaves

| Wanted | How |
|---|---|
| `clear(id)` | A head that hides older runs, as imports already write |
| Cursors, `feed.remove`, expiry | Entries have stamps, and a feed's parts are in order |
| Reverse reads | The index finds the previous block as easily as the next |
| Listing a family, deleting an app | An export, or a merge, that goes by family |
| Backups | Files never change, and a manifest with them is a snapshot at its checkpoint |
