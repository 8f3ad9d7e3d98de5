# One cache a machine, read in place

**Problem.** Each executor had a cache of heap values and a subscription of its own. A reaction had to reach every cache that
held its post, so a request cost five times as much with 40 caches as with six. A payload of 139 MB took 507 MB. An executor
that died took its cache with it. [Hubs](hubs.md) had taken executors off the network, but added a hop and a further copy.

**Now** (`cf4dd7b`) a cache server writes one region of shared memory for each app, and executors read it in place.
[Threads against processes](threads-or-processes.md) is the other half of the decision.

Figures are from `cargo run --release -p hence-cache --example traffic`, which drives the real writer and reader with a model of
the wide workload: 200,000 users, a third of them reading through this cache, for 240 s of which the last 120 are measured.
Miss rates are exact. Times are from a heavily shared machine with a 2.3 GHz processor, and only guide.

## How a reader knows that memory is still its row

These were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| Locks, reference counts, or epochs that readers announce | A reader that is frozen or killed holds the writer up, and readers would write what the writer trusts |
| A seqlock for each row, in slabs | Memory that is reused at another size can fake a version word. Slabs also keep each size's peak for good |
| A generation for each segment, in the index's slot | Only 16 bits fit, and a frozen reader can outwait those |
| **One epoch for the region** | It moves when a segment is freed, at most a few hundred times a second, so a read of 100 ns hardly ever repeats |

We meant to parse JSON straight from the row. But bytes that change under a `&str` are undefined behaviour, and QuickJS would have
been given them before the check. So a reader copies the part that was asked for, checks, and then parses. The mapping is then only ever a slice
of atomics, and all `unsafe` is the mapping itself. Registers of 8 KB or more are copied once and kept.

`tests/stress.rs` freezes and kills reading processes while the writer turns a 64 KB cache over. It fails without rule 31 or 32.

## What it costs

| | |
|---|--:|
| A counter, or an absent key, with a 21-byte id | 48 bytes, and about 23 in the index |
| A key of the wide mix, with dead rows | 179 bytes |
| All that a third of 200,000 users read in 240 s | 154 MB |
| A read, with hashing, copying and the check of UTF-8: in 9 MB, in 154 MB | 95 ns, 140 ns |
| A fill; an append to a feed of 25, with its share of the cleaning | 0.4 µs; 1.2 µs |
| A change to a set of 10,000 | A patch of under 200 bytes |

## Eviction

Keys missed, and pages that waited for a miss, in per cent:

| Cache | Second chance (`cf4dd7b`) | S3-FIFO, small queue of 10% | Of 40% | **Of 25%, as kept** |
|---|--:|--:|--:|--:|
| 24 MB | 25.0, 86 | 21.0, 88 | 23.8, 86 | 23.9, 87 |
| 48 MB | 14.1, 74 | 12.5, 77 | 13.1, 76 | 13.4, 77 |
| 72 MB | 9.5, 65 | 8.3, 66 | 8.0, 65 | 8.4, 67 |
| 100 MB | 6.1, 54 | 5.2, 52 | 4.5, 51 | 5.1, 53 |

The middle columns had exact ghosts, whose 16 bytes or more were not counted. The last counts its two-byte ones, and a sparser index.
So S3-FIFO spares the stores 5 to 17% of keys, and does nothing for the share of pages that wait: it keeps keys one by one, and a page waits for its
coldest. We kept it since the log's streams were nearly its queues already. The model has no pushed rows, which need time to be read once, so we
chose a larger small queue than the paper's. No cluster was run on the choice.

## What went wrong, and wrong guesses

- **An idle executor refused everything for ever.** Reads outlived jobs that had timed out. When it hung up on its cache server they stayed in its
  table, and looked like a queue at the stores. 300 seeds passed; 4 of 24,000 did not.
- **A row's name had a moment of not being one.** A segment's serial number is zeroed just before the epoch moves, so a read between the two got a valid copy
  under a name that other rows could have too. Decoded values are kept by that name. It was found by reading, and such a read is now a miss.
- **Huge pages.** Kernels give shared memory none by default. Asking with `MADV_COLLAPSE` made reads a tenth quicker (126 against 140 ns), but can take
  milliseconds, and the writer shares a gateway's thread. `515eca7` asks from another thread. That is about 1 µs a request, was not measured on a cluster, and is gone.
- We guessed that copying a row's header about was the cost of a read. Inlining it all gained nothing. The cost was mispredicted probes, since keys
  of one id crowd one line: comparing a whole line at once, in a sparser table, gained a tenth.

## A slow cache server

In 2 of 48,000 seeds (42024272 and 42034863 at `e3ca235`) the cache server beside an app's only executor took up to 100 ms a turn. It was never
silent, and the executor answered every ping. But a miss cost two turns, so an audit of eight trips or more timed out for ever, beside idle machines.
An executor used to leave a slow relay by itself. We had put a hop in its way that it cannot leave, and planned only for that hop's death.

Retrying elsewhere needs another executor. The time that misses take blames the machine for a slow store, and an idle machine has nothing to compare.
So the server judges how late its own timers are, and the leading controller treats its machine as draining, within a cap, as Envoy ejects outliers.
Both seeds run as before until the slot moves, 2.3 and 1.7 s into the fault, and then pass. It has not been tried on real processes. A server whose
thread is frozen while its agent lives reports nothing, so it is not ejected: its executors refuse work, which helps only if there are others.

## Why idle CPU halved in 90 s

At `3a8b790` and a constant 36,000 requests a second it went from 30% to 14%. We suspected the caches. At 6,000 a second on the evening workload, in
eleven windows of 15 s, executors used 58 to 67% of a core with no trend, and the stores' compaction came and went between 0 and 17%: up to a seventh of the total.
That is the likelier cause, and no role grew steadily. It was not repeated at 36,000, so it is not proved.

## What is still slow

Three things walk or free a whole cache on its server's thread: listing its tags for a new relay, emptying it after a gap, and dropping an idle app.
We estimate a tenth of a second for 256 MB, and it grows with the size. Whether a tag is still needed is asked of every app's region.
