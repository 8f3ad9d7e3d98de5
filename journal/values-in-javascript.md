# How values cross into JavaScript, and results come back

**Problem.** Functions are the largest single cost of the main job. The design's tuned timeline took 78 µs in
QuickJS, against 12 µs in C++. We aimed for 25 to 30 µs, with nothing that knows of Murmurline. **We got 33 to
36 µs in a tight loop, and two to three times that on an executor that sleeps between requests.**

Figures are CPU µs a call from `cargo bench -p hence-bundler`: a timeline of 20 items with about 8 quoted
parents, 73 reads in all, on a host with everything in memory (its own lookups are about an eighth of the time).
The design's 78 was another function on another day, so it is a guide and not a baseline. Unless marked quiet,
the machine was heavily shared and had no instruction counters. Differences under 2 µs mean nothing.

## Steps

| Version | Timeline | Thread |
|---|---|---|
| `0334c3c`, decoding each value for each read | 46.5 | |
| `0334c3c`, with a memo of each decoded object | 36.1 | 9.8 |
| No memos of small values; objects cast whole from their shapes, when decoded and for literals | 39.4 | 10.0 |
| + `-fno-semantic-interposition` for QuickJS | 36.9 | 8.7 |
| + `-fno-gcse -fno-crossjumping`, the usual advice for interpreters (dropped) | 37.0 | 9.1 |
| + a value and its error in two registers, not 32 bytes of memory (`ed88dad`) | 33.4 | 8.7 |

The first version already had natives with no JavaScript around them, ids borrowed and not copied, promises that
are born fulfilled, a short cut in `Promise.all`, and its own JSON writer. Those were not measured one by one.
Loading Murmurline takes 0.8 ms.

## Decoded copies, cached objects, or host-backed values

| | Decode each time | Keep the frozen object |
|---|---|---|
| Timeline, 100 users (quiet) | 36.4 | 30.5 |
| Timeline, 5,000 users (quiet) | 48.7 | 45.1 |
| Timeline, 20,000 users (`0334c3c`, one noisy run) | 94 | 125 |
| Whole cluster on the yardstick, µs a request, six runs each (quiet; 7,500 users, 6,000 a second) | 355 to 382, median 379 | 364 to 384, median 373 |
| Reading a 42 KB value of 375 rows (quiet) | 219 | 1.9 |

A small object's memo is four or five separate allocations. It wins while they stay in the processor's cache,
which is a gain that exists only because the data is small, and by our count it nearly doubles what a cached post
weighs. A large one wins by a hundred times. **So values of 1 KB or more keep a memo, and smaller ones are decoded
for each read.** `0334c3c` has memos for all; `SMALLEST_KEPT` in `memo.rs` is the one number that differs now.

Host-backed values were only reasoned about, not built. Each field read would be a call out of the interpreter, and
a timeline reads every field of every post. Decoding is about a ninth of the time, which bounds the gain.

Memos are taken off the cycle collector's list. It has no generations, and would otherwise walk every cached object
at each collection (reasoned from its source; we did not measure that pause).

## What the benchmark did not show

On the running cluster an executor spent 121 to 170 µs a request, with JavaScript's own symbols two to four times
as dear as in the loop.

- The top symbol was the cache lookup, at 13.6% of an executor: 60 trips to main memory, one after another. `getMany`
  now tells the host all its ids first, and the cache prefetches. Lookup and prefetch together then took 6.8%.
- We guessed that moving between cores was to blame. Pinning each executor made it worse: 149 to 160 µs, against
  121 to 150 in alternate windows.
- We guessed that batches would warm the processor. They help a little. At 16,000 a second, turns at least 0.5, 1 and
  2 ms apart cost 126 to 138, 122 to 129 and 112 to 115 µs, against 125 to 146.
- The benchmark reproduces it with nothing but a sleep: on the quiet machine 36 µs becomes 58, 66 and 60 µs for 1, 4
  and 16 calls after each. As 16 are no cheaper than one, cold caches are not the whole reason. We suspect the
  virtual machine's host, and did not find out.

## The price

The fast paths read QuickJS's private structures (`quickjs/layout`), so its version is pinned exactly. Property
tests compare our JSON with the engine's, and stored arrays with ordinary frozen ones. What is left is flat:
the interpreter and QuickJS's allocator are each roughly a fifth. Going further means patching QuickJS or replacing it.
