# A store's history as one packed journal

**Problem.** 21 stores must take 180,000 to 300,000 writes a second, and a store's serving thread was named in most refusals. `costs mix` plays one of them.
Its profile was trips to memory: a record was several allocations, and a fold followed four pointers for each append. Worse, three steps of the serving thread grew with the
history: a fold began by cloning a pointer to every record, the index grew by rehashing, and each record was indexed twice while a fold ran.

| Option | |
|---|---|
| Index on another thread, in sorted batches | A read would look in every batch. Judged on paper |
| Keep the hash table, and cut it at each fold | A busy key's running figures would span several tables. Judged on paper |
| **Immutable chunks of changes and ids, with an LZ77 compressor's hash chains** (8c68769b) | To add an id writes one word. Nothing grows or is removed, and a generation is a range of numbers. A fold deals 16-byte entries into piles by place, and fetches ahead |

## What it gains

All on three cores of a crowded 32-core virtual machine. The example has used small pages since that commit, as a node does, so the old figures are with huge ones.

| `costs posts 9`, in turns: µs a post, on all six stores | Serving thread | Folds | Merges | All | Longest turn, ms | Heap, MB |
|---|--:|--:|--:|--:|--:|--:|
| Before, two runs | 126; 132 | 210; 215 | 74; 82 | 421; 438 | 19; 27 | 218 to 228 |
| After, four runs | 51 to 62 | 104 to 137 | 67 to 71 | 229 to 274 | 0.9 to 1.5 | 118 to 122 |

| `costs mix RATE 8000 180`: % of a core | Serving thread | Folds | Merges |
|---|--:|--:|--:|
| Before, 180,000 writes/s | 19 | 24 | 2 |
| After | 7 | 10 | 2 |
| After, on a far busier host | 9 | 17 | 2 |
| After, 300,000 writes/s, twice on that host | 20; 22 | 33; 37 | 6; 10 |

Three minutes hardly reach the first merge. Over 80 minutes, merges cost nearly as much as folds. They were not changed.

**Memory levels off.** With 256 MB for the store and 9,000 writes/s, the process's heap at the end of each ten simulated minutes was 179, 169, 178, 220, 252, 239, 250 and 216 MB, while its disk grew to 2.5 GB.
The tables' indexes may grow with the data until they take a quarter of the store's memory, which with the default size takes tens of gigabytes.

## What went wrong

- The open chunk's buffers were kept for ever, 190 KB at most. The ageing test's bound on memory found that, and they now go with each fold.
- Records were first taken in 512 ids at a time with no look at the clock, and a test of the time slice failed. The clock is read for each record again.
- A view was first copied into each change. Once views could have hundreds of references, a record of many writes would have taken hundreds of megabytes. A long one is now shared.
- Turns of 70 ms remained in the example, until it was run with `MIMALLOC_PURGE_DELAY=60000`. A node [purges on another thread](purging-off-the-serving-threads.md).
  With no purging at all, the longest at 300,000 writes/s was 14 ms, and one of 62 ms among the reads afterwards. Those were not traced.
