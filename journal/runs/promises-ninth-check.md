# The promises, checked from outside a ninth time

An independent check brought [the list of promises](../promises.md) up to date after users, jobs, busy guards and the handling of slow machines were added, and judged what clients sent and got against it.
Every run is listed. All used `--profile quick` builds, random seeds, the check's own limits and `-- --shards 2 --ledgers 4`.
They shared one virtual disk and a host of 32 cores with other work. Its load was 40 to 290, and its builds also ran on the third share's cores, at the lowest priority.

**No run lost a write, applied one twice or gave a wrong answer.** On 166c9111, 26 of the 27 promises held through 138 faults. **Progress failed in two of the three shares**, in three ways, of which one is fixed.
There was no undivided run, so the [eighth check's](promises-eighth-check.md) late `verify` with large ledgers was not tried again.

## The runs

| Commit | Seed | `hence-check run` | Cores | Result |
|---|---|---|--:|---|
| 166c9111 | 594855 | `--share 1/3`: 131,818 operations, 18 minutes | 3 | **Failed** progress (c) |
| 166c9111 | 594855 | `--share 2/3`: 109,967 operations, 18 minutes | 3 | Passed |
| 166c9111 | 594855 | `--share 3/3`: 118,065 operations, 15 minutes | 4 | **Failed** progress (a, b) |
| 7e6f5d01, with 34f2da47 | 1253 | `--share 3/3` | 4 | Stopped after two minutes and not judged, to make room for the fix to (a) |
| 2cc64dfc, with 34f2da47 and 13025e65 | 594855 | `--share 3/3`: 159,210 operations, 13 minutes | 4 | Passed |
| The same | 594855 | `--share 1/3`: 240,721 operations, 13 minutes | 6, shared with other tests | Passed |
| The same | 210415 | `--receipt-life-s 90 --only "past its receipts"`, the fault that the shares leave out | 4 | Passed |

The two failed shares were run once more, to check the fix to (a). They had more CPU to spare, so their passing does not clear (b) or (c).

## The failures

**(a) A retry of a guarded call waited 18 s, of the 15 allowed** (P55). Fixed in 13025e65. During "jump all wall clocks", clients replay old writes. An executor learnt that a request had a receipt only from the verdict on its attempt.
Since [a guard's calls run one at a time](../a-busy-guard.md), each replay and each copy of it used up a whole turn, with up to nine remote callees. The queues grew until 146 attempts had taken over 25 s.
Now a request that has waited for a second asks its ledger for a receipt, and runs outside the queue if there is one. The test is `a_retry_that_has_a_receipt_does_not_wait_for_a_turn`.

| During that fault | Before | After |
|---|--:|--:|
| Guarded operations | 707 | 2,504 |
| The longest of them | 18.3 s | 5.3 s |
| Their longest attempt | 30.3 s | 12.3 s |
| The longest unguarded write | 23.4 s | 9.5 s |

The second run also answered about twice as many calls a second, so not all of this is the fix's.

**(b) Two replayed writes waited 15 and 23 s in the same fault** (P55, P66). Not fixed. The cluster was overloaded for a minute, and refused three attempts in four with `429`, for want of CPU.
The two were refused 21 and 23 times before their turns came. Their client moves to another gateway after each refusal, which the documents advise against, so late in its wait it stays away from each for over 3 s.

**(c) `pageOften` got no answer in 15 s**, in "read one set very many times" (P55). Not fixed. It misses 20,000 pages at once. Four of its attempts ended as `unavailable` after 5.5 to 7.2 s, and one as `overloaded`.
The host's load was over 210, other calls were being refused for want of CPU, and caches found their stores overdue 32 times. So most likely its one large read outlasted the 3 s that a read has; the logs do not say.
It is no slower than it was. On idle local clusters of the same shape, on three cores each, it took 0.70 to 0.86 s, and 0.70 to 0.83 s on 2da118bd.

**(d) Limits that the check prints, but does not judge, were missed by far** (P56), as they were [on so few cores before](promises-eighth-check.md#the-failures). In milliseconds, on 166c9111:

| | Limit | Measured |
|---|--:|--:|
| Executors killed: p99 of reads | 20 | 1,087 |
| Executors killed: p99 of writes | 50 | 3,195 |
| Executors frozen: p99 of reads | 250 | 1,097 |
| A ledger's member fails: the longest write of six faults | 1,500 | 4,790 |

## The verdict on each promise

| Verdict | Promises |
|---|---|
| **Broken** | P55 (a, b, c), P66 (b) |
| **Missed**, but not judged | P56 (d) |
| Held | P1 to P3, P5, P8, P15 to P21, P23 to P25, P27 to P32, P34, P35, P37 to P40, P42, P43, P45 to P47, P50, P52, P54, P57, P64, P67 |
| Held, in the part that was tried | P6, P10 to P12, P22, P26, P33, P41, P48, P49 (small ledgers), P51, P58, P59, P61, P63, P65, P73, P75, P76, P81 to P86, P89, P91, P92, P94, P96, P110 to P112, P119, P121, P123, P125 |
| Not tried | The rest |

## The list against its tests

P99 to P117 were listed by those who wrote their code. Each is in the documents, and each named test exists.

- P103, P107 and P108 said more than the documents do, and now have the difference in italics.
- For P100 and P111 to P116, a named test covers only a part. The simulation, for one, pauses jobs only by a restore. The list now says which part.
- No users, secrets or timers meet a partition, a wrong clock or an old disk on real processes.

P118 to P128 are new. Nothing checks P120 or P126 to P128 from outside, and nothing there fails if a slow machine is not left (P122).

## The fold's scan

4b60df8b has a fold scan a large set or map, if it changes much of it. **It gives the right rows.** `store/src/tests/collections.rs` now holds it against a plain set and map, through tombstones, blobs, imports and compactions.
That test caught each of five mistakes that were put into `scan_for` on purpose.

**It could be very slow**, as it chose by a size that leaves out tombstones. Eight changes at the two ends of a map with a million removed fields took 390 to 740 ms in every fold until a compaction, where lookups took 0.5 to 1.9 ms.
Since 34f2da47 the scan gives up after 128 tombstones for each change, and that fold takes 0.5 to 1.0 ms. These are from the test profile, on a disk in memory.

Two unit tests failed on the way. The new one for tombstones first expected its names in the wrong order. `weeks_of_writes_wear_nothing_out` went over its bound on memory, by the same bytes with and without that fix; 9580e813 mended that. All the store's 194 pass on 59cfdf36.
