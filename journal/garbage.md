# Finding garbage

**Problem.** An independent check found four faults in [compaction](sorted-runs.md#knowing-when-to-merge-everything).

- A merge of everything waited for 45% of garbage, but a disk is full at 75%. So a store that was over 41% live refused overwrites.
- Garbage was estimated from three slivers of places. One large key is in none of them, so deleting it did not free a full disk.
- Every store rewrote all its rows twice a day, at the same moment as all others, whether or not anything had died.
- Only files of blobs under 2 MB were joined, and every file stayed open and mapped.

## What was decided

**One measurement, the audit:** merge about a table's worth of all runs, and write nothing. It is exact, since it is the code that merges.
If enough is dead, the span is merged into the oldest run. No step is ever larger than a few tables, and nothing merges everything.

**For space, audits begin at a random byte**, not a random place, and go on to the next span while they find enough. That is how Redis
expires keys. "Enough" falls from 45% to 5% as the room below full runs out, and audits become more frequent.

**For deleted data, a sweep audits all places** and merges those where anything at all has died. Each store begins at its own point of the
period, and goes at an even pace. Tables that have lost a span are then rewritten. Only after that is the use of each file of blobs
known exactly, so those go last, apart from what the sweep [moves on its way](ageing-a-store.md).

**Open files are a cache**, of at most 32,768 and a quarter of the limit on descriptors. Joining alone would not do: 64 MB files reach the
limit on mappings at 4 TB. Files under 16 MB are joined as well, to keep the manifest and the footers small.

These were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Count what each fold overwrites | It needs a read for every write, and folds are blind on purpose |
| Rewrite each table alone, without its dead rows | It would skip more, but needs a second set of rules for feeds and tombstones |
| Sweep once in `purge_after`, not twice | A store in which everything has died needs the other half to rewrite it |

## Results

From `tests/garbage.rs`, on the simulated disk with tables of 128 KB. Values of 3,000 bytes are blobs there. The figures are deterministic.

| | Before | After |
|---|--:|--:|
| Bytes that a purge writes in a store of 10 MB, with nothing deleted | 11.5 MB | 0 |
| The same after one delete | 11.5 MB | 1.4 MB |
| With deletes all over: stores' worth written in a day, and in the busiest 200th of one | 2.1, 1.10 | 2.0 to 2.3, 0.10 |
| Files for 4.5 MB of blobs, two to a fold; bytes written for each stored | 750, 1.1 | 105, 2.3 |
| Likewise, twenty to a fold | 75, 1.0 | 75, 1.0 |

Random overwrites. Each cell has the fullest that the disk got, and the bytes written for each byte of values. Writes are refused at 0.75.

| Live | Small values, before | After | Blobs, before | After |
|--:|--:|--:|--:|--:|
| 25% | 0.46, 4.6 | 0.50, 4.9 | 0.55, 1.7 | 0.42, 3.5 |
| 50% | **0.75**, 4.9 | 0.68, 6.3 | **0.75**, 2.9 | 0.65, 6.2 |
| 65% | **0.85**, 8.3 | 0.71, 12.5 | **0.77**, 7.9 | 0.71, 18.6 |

So room is bought with writes. Blobs pay most in this test, where their rows are 2% of the store and each pass over files rewrites all of those.

Audits cost CPU too. In `--example costs`, one run each on a busy machine, merging took 41 µs a post against 37 before, of 151 in all,
and 1.3 µs for each KB loaded against 0.9.

## What we got wrong

- A quarter of a table was first audited for each fold on a roomy disk, which took merging from 41 µs a post to 55. It is now a sixteenth.
- Files of blobs were first emptied as soon as each was dead enough, which rewrote every table for one file. They now wait until together they are worth it.
  We had blamed the joining of small files, and changing that made it no better: 5.1 bytes for each became 6.0, and then 4.1.

## What is left

- Places are hashes, so a few deletes for each table reach them all. A busy store still rewrites its rows twice in `purge_after`.
- Adding to a set or a map is no death, as the audit compares the old head's elements with the new one's. But it counts as one
  when the elements move out of the head, which happens once, and so does writing a large collection's element again unchanged.
- On a large store the draw may take some folds to find a deleted key that is a small part of it.
