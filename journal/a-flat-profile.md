# What is left in a flat profile

**Problem.** On `steady.json` the top rate was [1.54 times 282b1eab's](runs/top-rate-undivided.md), and the aim was twice. Functions had been put at 74 µs a request against a floor of 24, and p99 broke at two thirds of the most that the cluster answers.

All trials used the `quick` build and `hence bench` on four or five cores of a crowded virtual host, with three serving machines, 130,000 to 150,000 users and 8,000 to 12,000 requests/s. Variants took turns of 2 s in one run, in random order.
At such rates a request costs twice what it does near the top, so read the shares. **Differences under 3% are noise.** No run had a wrong answer.

## Where an executor's time goes

Executors had a third of the cluster's samples. No function of ours had 2% of them all.

| | % of an executor |
|---|--:|
| Messages, jobs, commits and the kernel | 34 |
| JavaScript, and entering it. Promises and `await` are 3.6 of this | 28 |
| Recalling memos | 20 |
| Merges, and other reads | 14 |
| Running memos; encoding the answer | 3; 2 |

## CPU, each step by itself

| Step | Gain | |
|---|---|---|
| **A local cluster's executors pin themselves** | Executors 104.5 to 89.7 µs, and all roles 292 to 275, in eight turns each, pinned from outside. Reads' p99 was the same | Kept |
| **A recall's prefetches in tight loops** | 9% of a recall, which is 0.6% of the cluster | Kept |
| Freed blocks in arrays, not in a list through them (eaf1087f) | 360.5 to 359.4 µs, in 15 turns each | Removed |
| Heaps on huge pages | [2 to 4%](the-hop-to-an-executor.md#huge-pages-for-heaps-not-taken), with stalls | Not built |
| Ids that stay native from a read through a merge to `getMany` | Making and reading those strings is 1.9% of an executor | Not built |
| Cheaper promises | At most 1.2% of the cluster, if they were free | Not built |

**Pinning** is [the fleet's mechanism](pinning-threads.md) with another policy. Here it is for the core's caches, so a claim may add a fifth of the time to an executor's waits, where a fleet's may add 3%. Other roles stay free.
Under load, with executors being killed, each machine's busy executor was pinned in every one of 32 samples. Six kills of pinned ones left reads' p99 within 16 ms in 34 seconds of 35, and in the other the driver was late.
An executor used to start its thread for huge pages once it was pinned, and so shared its core with it. That thread now takes the cores that the process began with.

**Recalling** twenty cards was timed in cycles, with a variant drawn for each of 110,000 calls. Each row adds to the one above.

| | Cycles |
|---|--:|
| As it was: a card's row handles are prefetched between one checksum and the next | 41,700 |
| All handles in one loop | 39,400 |
| All records' first lines before their others | 39,000 |
| **One prefetch for handles that share a line** | 38,100 |
| No check of UTF-8 | 36,400 |
| `memcpy` in place of atomic loads | 35,300 |
| A second checksum, to see what one costs | 36,700 |

The two that were left would give 0.4% of the cluster, and need unsafe code over memory that other processes write.

**Wrong guess: the allocator.** One load, of a freed block's link, had 2.4% of all samples. Arrays remove it and gain nothing, so the trip to memory is presumably taken at the block's first use.

**Huge pages.** Collapsing a live page stops whoever touches it. That took 6 to 10 ms on average, mostly because the host must first back the new page. Touching and freeing a spare huge page just before brought it to 1.9 to 2.4 ms, and 11 at worst.
A new executor would have about six such stalls, just while its fellows are busiest.

## After a pause

The yardstick's first window fails first, because [its driver starts late](stalls-near-the-top-rate.md#the-first-window-the-driver-starts-late) and then sends a burst. An earlier trial of remedies went by p99, which cannot show a gain short of a pass.
This one stopped the driver for 40 ms in each second, and counted the reads that took over 20 ms, in milliseconds' worth. About 22 are late whatever Hence does, and the yardstick allows 50.

| Median second, and quartiles | One driver thread, which was nearly full | Two |
|---|--:|--:|
| As it is | 130 (88 to 188) | 51 (41 to 152) |
| No call spills to another machine, where its user would be cold. The rest add to this | 106 (80 to 143) | 56 (46 to 143) |
| The newest call first, once the oldest has waited 3 ms | 109 (87 to 327) | |
| The same, with 24, or 16, of a function's calls in flight | 96 (83 to 125) | 44 (41 to 130) |
| The same, with 8 | | 50 (42 to 99) |
| Time slices of 1 ms for caches and storage | 102 (84 to 125) | 64 (54 to 128) |
| No thread preempts another as it wakes | 115 (101 to 144) | |

Newest first behind a narrow window was the best in both, so a third run gave it 19 turns. It had 82, the narrow window alone 78, and the unchanged program 85, while its p99 was twice theirs. For a quarter of that run all three were overloaded, for a reason that was not traced.
None was kept.

## A first call from zero

On this host it took 22.5 ms at the median, against 15.2 for 282b1eab with its smaller Murmurline. Of a new executor's CPU time, loading the app was 28%, the dynamic linker 18%, and the fingerprint of the build's messages 7.5%.
The agent now hands that over. At a quieter time, fifteen first calls then had a median of 14.8 ms and a worst of 17.1, against 12.7 and 16.4.
With an executor running, a lone timeline took 1.43 ms against 1.41, and a post 2.66 against 2.48.
