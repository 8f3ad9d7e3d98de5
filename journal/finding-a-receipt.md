# Finding a receipt at any age

## The problem

Each table of receipts had its own Bloom filter, and a key with no date was tried against all of them. An hour at the advised
10,000 writes a second leaves 36M receipts in 2,400 tables, and one filter in a thousand says yes in error, which costs a read.
An independent check saw a write's cost go from 13 µs to 68 after 12M writes. No test or benchmark of ours had run that long.

## What we chose

**One index over all the tables** (`replica/index.rs`): a linear hash table from a key's 36-bit fingerprint to its table. It grows by one
bucket at a time, and a sweep removes the entries of expired tables a few at a time, so nothing is ever rehashed in one go. Every member
keeps it, so a new leader has nothing to build. A table's file lists its fingerprints, so a restart decodes no receipt.

Guards stay out of it, since one busy guard would put an entry in the same bucket for every table. A guard matters only after the
attempt's snapshot, so each table keeps a sorted list of its guards, and only the last few are searched.

**A newcomer is sent tables as they lie on disk.** Before, its source decoded and sorted each one, and the newcomer filed it all
again. Both are members, so every commit waited for that. Looking for a gap no longer walks all the tables in every turn either.

## Measured

`cargo bench -p hence-ledger --bench commits -- --rate 10000 --seconds 4 --keys random,dated --receipts 600000,36000000 --replace`.
CPU is that of all three members, and their six nodes share one disk. The new figures are ranges over three runs, or two for the copy.

| | Before, at a minute | Before, at an hour | Now, at a minute | Now, at an hour |
|---|---|---|---|---|
| µs a write, random keys | 21.5 | 185.6, and it fell behind | 14 to 24 | 18 to 23 |
| µs a write, UUIDv7 | 16.4 | 34.6 | 14 to 22 | 19 to 21 |
| p50, random keys, ms | 5.2 | 960 | 4.5 to 5.3 | 4.6 to 7.3 |
| A newcomer's copy takes, s | 0.8 | 20.0 | 0.2 to 0.3 | 9.4 to 10.8 |
| p50 meanwhile, ms | 6.7 | 7.1 | 4.9 to 5.5 | 5.8 to 6.2 |
| p99 meanwhile, ms | 18.9 | 17.8 | 14.8 to 15.7 | 15.4 to 15.7 |
| The process's memory, MB | 107 | 461 | 117 to 130 | 1,251 to 1,266 |

The old copies were timed with UUIDv7 keys, since it could not carry random ones, and the new with random keys. With the index but
the old way of copying, the copy took 24.2 s, at a p50 of 7.6 ms. The p50 of 7.3 ms came with a p99 of 100 ms, in four seconds of a run
during which something else wrote heavily to the disk. In the other three such measurements the p99 was 11 to 15 ms.

## What it costs

- **Memory.** The index holds 7 bytes a receipt, and the process grew by 10.6 for each, where it grew by 3.3. Alone, through three hours' worth of
  tables, it took 380 MB after the first and 520 MB after both the second and the third. The excess is the allocator's, and buckets made of blocks of one
  size might save it; that was not tried.
- **A slower start.** Indexing 36M receipts takes 3.1 s, before the node joins any ledger. Clients wait for that only if all three members restart.
- **Short pauses.** Adding a table to the index took 1.0 to 1.7 ms at the median, and 17 ms at worst in 7,200.
- **Disk.** Five bytes more a receipt.

## What we turned down

These were reasoned, not built.

| Option | Why not |
|---|---|
| Have HAProxy make UUIDv7 keys | Clients may send any key, and even dated ones walked the list of tables. It would also make writes depend on the proxy's clock |
| One filter for each eighth of an hour | It must be sized before its keys are known, and a retry still searches 300 tables |
| Merge tables, as the stores do | It rewrites every receipt several times on the disk that commits wait for, and expiry could no longer remove whole files |
| A standard hash map | It takes 10 to 20 bytes an entry, and doubles in one pause |

## The test

`tests/ledgers/ageing.rs` simulates six hours with keys of every kind, and bounds files, heap, space, bytes written, reads and index
entries looked at. The old code fails it with 0.11 to 0.19 reads a write, where 0.01 are allowed.
