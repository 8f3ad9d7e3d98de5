# Short cuts in QuickJS

**Problem.** QuickJS was a quarter of the cluster's CPU. Under half of that was the interpreter. The rest was
allocating, freeing, and the objects behind each `await`, none of which its public interface can reach.

| Option | |
|---|---|
| Keep a patched copy | 65,000 lines that are not ours. Not done |
| Rewrite `await` in the bundler | Reasoned only: skipping a job changes the order of jobs, which programs can see |
| **Replace single functions when building** | `build.rs` renames the engine's own, and ours fall back on them |

Ours keep freed blocks for the next call, keep the shapes of short-lived objects, make no resolving functions for an
async call, and have quick paths for arrays. In the same commit (`e7a309a`) `getMany` began to ask the cache for 32 keys
at once, and JSON got quick paths for ASCII. **These were not measured one by one.**

| CPU µs a call, in a tight loop | Before | After |
|---|---|---|
| Timeline | 34.2, 39.4, 34.4 | 25.3, 24.5, 24.5 |
| Thread | 8.5, 8.4, 8.8 | 5.6, 5.6, 5.6 |

On a cluster, an executor went from 100.3 to 81.7 µs a request. That is one run of both programs at once on the same five
cores of a busy machine, which has no instruction counters. Runs one after the other differed by more than the gain.

**Checks.** QuickJS's runner for test262 gave 33 failures in 80,558 cases on the stock engine and 35 on ours. The two were
closures that took another realm's shape, which was then mended. There was [a second reading](second-readings.md#short-cuts-in-quickjs).

## What failed

- **Taking the engine's heap from the program's allocator**, for its huge pages. A test of functions that hoard memory then
  timed out in two runs of four, probably because their 100 MB arrays were now really zeroed. Undone in `6c8ef07`.
- **Finding the source through `LD_LIBRARY_PATH`.** That worked under `cargo build`, and not under `cargo check`.
- **A list through the freed blocks.** The load of its next link was 2% of an executor's samples. They are in an array now,
  which was not timed by itself.

## Code on huge pages

A first trial, with the code copied onto huge pages, showed nothing: 147.8 and 135.0 µs against 138.2 and 143.2. Sharing the
file's own pages costs no memory, so it went in anyway. In the paired run above, gateways, relays and ledgers were 5 to 8%
cheaper with no other change. **That is one run, and the gain is not established.** A [later measurement](what-each-mechanism-earns.md) found none, and it was removed.

## What is left

The interpreter is 14% of an executor and nothing else is above 6%. A request still costs about three times as much on an
executor as in the loop.
