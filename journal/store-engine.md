# The store's first engine

It has since been replaced by [sorted runs](sorted-runs.md).

**Problem.** A store folds a batch of sorted rows every few seconds and answers point reads in between. It
must notice a damaged disk, hold far more than its memory, and build with no libclang or cmake (which ruled
out RocksDB).

**How it was measured.** `cargo run --release -p hence-store --example costs -- social USERS`: one store, with
the writes that one of six gets at 16,000 requests a second, then uniformly random reads. Figures are CPU µs,
one run each, on tmpfs, on a host at load 75 to 400. Runs of one build differed by up to a half, so only
larger gaps mean much. tmpfs makes random writes free, which flatters the B-trees.

| 80,000 users, 256 MB cache | lsm-tree | LMDB (heed) | redb |
|---|---|---|---|
| a request's writes, on all six stores | 30.1 | 19.2 | 53.2 |
| MB written in those 240 s | 4,365 | 5,152 | 11,862 |
| the newest 40 of a feed | 30.5 | 9.7 | 30.7 |
| 20 x (a post and 2 counters) | 261 | 73 | 131 |
| MB on disk | 1,535 | 3,886 | 4,295 |

| 40,000 users, final table and block sizes | lsm-tree | LMDB |
|---|---|---|
| a request's writes | 14.7 | 15.1 |
| MB written | 1,177 | 3,807 |
| 20 x (a post and 2 counters) | 205 | 67 |
| MB on disk | 834 | 2,520 |

**Choice: lsm-tree, though LMDB reads three times as cheaply.** That is the largest cost that the store
leaves on the table. LMDB has no checksums, so (reasoned, not tried) a damaged inner page can hide rows, and a
hidden row is a wrong answer; checksums on rows would not catch that. It also took three times the disk and
writes, and limits keys to less than our ids and members together. With lsm-tree, a test damages its files
1,500 times over, and each time the damage is reported or changes nothing. The other two engines are in
967bb7b, and were removed by 8b99742.

**Why not fjall itself.** Read from its source and lsm-tree's, not measured: a batch would go through a
journal and a memtable that the ledgers make needless, and every read takes a lock that writers hold while
they sync. So the store writes tables directly and reads the tables that a snapshot holds. That uses
undocumented items, so the version is pinned. lsm-tree also does not check its list of tables on opening, and
its compaction can decline to pick anything; `engine/tree.rs` covers both.

**What failed.**
- *A cliff.* One run never ended. With a million rows in a table, its filter outgrew a shard of the block cache
  and was read from the file again for every lookup. Filters and indexes are now always partitioned.
- *Pinning filters* was to speed up absent keys: 273 against 261 µs a page. Partitioning instead cost 205
  against 189, and bounds memory.
- *LZ4* below the first level: 39.1 against 32.0 µs for writes, and 1,302 against 1,580 MB. The test's text
  is random and compresses badly; real text may repay it.

**Data larger than memory.** With a 32 MB limit and 410 MB of rows on a real disk, the heap stayed under 90 MB.
After the kernel's cache was emptied, reads moved to worker threads by themselves: a page cost 1,541 µs, 46 of
them on the serving thread. With a 128 MB limit and 1,345 MB of large values, a 42 KB value cost 278 µs to put
and 69 to get, and a 1 MB value 13,616 and 1,149. Large values are rewritten by compaction like any other
(5 to 9 bytes written for each stored); keeping them apart is not done.
