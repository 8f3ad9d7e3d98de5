# The promises, checked from outside an eleventh time

An independent check read the changes since fa4691e3, brought [the list of promises](../promises.md) up to date, and judged what clients sent and got against it.

**No run lost a write, applied one twice or gave a wrong answer.** On 650457dd all 32 promises held through all 158 faults.
The same faults **under overload failed progress in four of nine shares**. Three had one cause, which 85060a9b fixes. In the fourth, the fault's own test cannot be relied on under overload.
Of those three, two then passed. **The other got further, and failed progress in later faults. That is not fixed.**
After that fix the whole run was repeated without overload, on a slower build. **One of its eight shares failed progress, which is not fixed either** (f, in the last section). The other 31 promises held.

## The runs

650457dd was built by `scripts/release`, and 85060a9b with `--profile quick`, which is slower. Each cluster had four cores of a host of 32, whose load was 70 to 360. The check's limits were its own.
The whole runs had `-- --shards 2`, four ledgers at first, and random seeds. "Overload" is `--rooms 32 --pause-ms 2`.
Rows with † had their folders in memory, and cores that compiles could use too: those took a third of them in one sample. The other shares had a disk, and cores of their own.

| Commit | Seed | `hence-check run` | Faults | Operations | 429s | Result |
|---|---|---|--:|--:|--:|---|
| 650457dd | 518724 | `--share 1/3`, 13 minutes | 53 | 368,252 | 7 | Passed |
| | | `--share 2/3`, 16 minutes | 53 | 398,634 | 2,430 | Passed |
| | | `--share 3/3`, 12 minutes | 52 | 318,254 | 5,437 | Passed |
| 650457dd | 248520 | Overload, `--share 1/9` † | 18 | 311,899 | 270,716 | Passed |
| | | 2/9 † | 18 | 470,813 | 364,973 | Passed |
| | | 3/9 † | 12 of 18 | 314,552 | 183,284 | **Failed** progress (a) |
| | | 4/9 | 13 of 18 | 276,663 | 268,436 | **Failed** progress (a) |
| | | 5/9 | 18 | 438,064 | 479,477 | Passed |
| | | 6/9 | 17 | 417,258 | 395,366 | Passed |
| | | 7/9 † | 17 | 624,546 | 404,689 | **Failed** progress (b) |
| | | 8/9 | 17 | 624,154 | 682,916 | Passed |
| | | 9/9 | 2 of 17 | 45,104 | 37,222 | **Failed** progress (a) |
| 85060a9b | 248520 | Overload, `--share 3/9` † | 18 | 500,159 | 1,033,139 | **Failed** progress (d, e) |
| | | 4/9 | 18 | 384,261 | 871,189 | Passed |
| | | 9/9 | 17 | 440,129 | 912,358 | Passed |
| 85060a9b | 274906 | [The fifth check's overload](promises-fifth-check.md) | 5 | 188,334 | 289,698 | Passed. The longest write waited 8.0 s |
| 650457dd | 248520 | Overload, `--only 'jump all wall clocks'` | 2 | 102,235 | 169,641 | **Failed** progress (d) |
| 85060a9b | 248520 | The same | 2 | 83,509 | 136,127 | **Failed** progress (d) |

## The failures

**(a) Five writes waited 16 to 22 s after an outage had ended** (P55, P66). The faults were "lose every ledger, and restore the backup elsewhere", "outlast requests' time limit" and "recover without a member", which lasted 26 to 33 s.

By then each client paused for 2 to 5 s between attempts and took three gateways in turn, so it came to each every 7 to 14 s. A retry's [seniority](../seniority-for-retries.md) lapsed after 3 s and half of what it had waited at that gateway.
A restart or a 503 had ended what it had, so every later attempt counted as a first one, and nearly all were refused within 250 ms. The client library's pauses also grow beyond 3 s.

A mutation with an idempotency key now keeps its seniority for 30 s. No other client's call can pass for it, which was the reason for the short limit.
The test is `a_write_whose_client_has_backed_off_through_an_outage_gains_seniority`. The three shares were then run once more, with the same seed.
Share 4 had over twice the refusals for each operation that time. How much of that is the slower build's, and how much the fix's, was not measured.

A query, or a mutation with no key, is known only by its arguments, and still lapses after 3 s. That is a [known issue](../../docs/known-issues.md).

**(b) "fill all disks" said that writes did not resume.** They did: the last 507 came within about 2 s of there being room, and no operation broke the limit of 15 s.
The fault wants no request to be 2 s old at one moment, and under overload some mostly are. It was neither changed nor run again.

**(c) Two limits that the check prints, but does not judge, were missed** (P56), as they have been [on four cores before](../what-a-killed-executor-costs.md). In milliseconds, without overload:

| | Limit | Measured |
|---|--:|--:|
| Executors killed: p99 of reads | 20 | **361** |
| Executors killed: p99 of writes | 50 | **653** |
| Executors frozen: p99 of reads | 250 | 132 |
| A ledger's member fails: the longest write of six faults | 1,500 | 870 |

**(d) About 1,100 operations waited over 15 s in "jump all wall clocks" under overload** (P55, P66). Not fixed. The fault replays old writes without waiting for answers: 6,972 in 20 s, beside 800 new ones, into a cluster that was already refusing most calls.
The one that was traced waited 28 s, through 20 refusals for want of CPU. Its waits in the queue, of up to 2.6 s, show that it had seniority. So most likely retries came faster than their half of the turns, and the clocks played no part.

The fix for (a) did not cause it. Alone, this fault and its sibling failed on both builds, with 11 such waits before the fix and 65 after. The second build is also the slower, so whether the fix makes it worse is not known.
It has a known issue, but no expected failure.

**(e) Two reads waited 15 and 29 s in that run**, while gateways were frozen or cut off as users' keys were rotated (P55, P66). Not fixed. They were refused 19 and 25 times.
The second was mostly refused within 300 ms however long it had waited, so it had little or no seniority. Either that lapsed, or other clients' equal queries spent it; the record does not say which.

Without overload, [the tenth check's failures](promises-tenth-check.md#the-failures) did not come again. In those faults the longest write waited 2.7 s, and `pageOften` was answered.

## The verdict on each promise

| Verdict | Promises |
|---|---|
| **Broken** under overload, also one that a fault's own replays make | P55, P66 (a, d, e, f). Only (a) is fixed |
| **Missed**, but not judged | P56 (c, and the last section) |
| Held | P173, and those that [held in the tenth check](promises-tenth-check.md#the-verdict-on-each-promise) but for P130 |
| Held, in the part that was tried | P130, P172, and the tenth check's but for P132, P135 and P136 |
| Not tried | The rest. No run had `--growing`, `--colocated`, more than three gateways or short-lived receipts |

## The code that was read

No way to lose a write or to answer wrongly was found in these:

| The change | What was looked for |
|---|---|
| A flooded store's batches | A fold, a merge or a range's move between a read's admission and its answer. The batch holds its generation's rows, and its answers are valid only up to that generation's end at the time. A read error gives the read back, or names another replica |
| The cache's table of expected keys | A change or a cut that is forgotten, now that most keys have no run of changes |
| The index's huge pages | A page that is made after slots were written. The kernel keeps its contents |
| Loaded ledgers | A rule of safety that depends on the longer wait, or on which move is chosen. A successor leads only if it is fit to |
| The refusal of held-up clears | An expiry that is passed over for good. Cursors are forgotten when a deletion begins or ends |
| The executor's split | A verdict, a callee's failure or a want of memory that is now acted on otherwise, line by line against the old code |
| The search of a memo's text, and its recall | A string or an inner object that passes for the field. The recall changed only in what it prefetches |

The split of the runtime's engine was not read.

**One changed test was looser.** 41800f3b replaced the simulation's test of a frozen relay with one that is stricter about lost keys, but allows 740 first misses where 100 were allowed. The old test now stands beside it.

## Six new faults

No test on real processes wrote fast enough to load a ledger, or showed that a store had read in batches. The "flood stores" and "load ledgers" faults add clients that each own some counters, and so know the one right answer to each read.
Each fault prints how many keys were read in batches, or how many writes a second a ledger had, as both depend on the machine.

Two of them were tried on a debug build without rule 910. Each of the two got a wrong count, and 13 other promises failed.
On that build `hence verify` also took 13.3 s to pass after the read errors, with thousands of spans to read again. No optimized build missed the 10 s.

These runs had only the new faults, and all passed. "Earlier" is a release build from shortly before 650457dd, without its last changes to fetches.

| Commit | Seed | Faults and settings | Cores | What each fault reached |
|---|---|---|--:|---|
| Earlier | 875754 | "flood stores", in a first form that did each twice | 2 | 4,367 to 186,012 keys in batches |
| Earlier | 730856 | "flood stores", `--cache-mb 4 --purge-after-s 120 --shards 2` | 4 | 3,519 to 345,918 |
| Earlier | 482820 | "load ledgers", `--ledgers 2` | 6 | 5,177 to 5,768 writes a second a ledger |
| 650457dd | 269521 | The same | 4, shared | 1,363 to 3,739 |
| 85060a9b | 865235 | The same | 4 | 3,411 to 3,856 |
| 85060a9b | 773108 | The same, with `--ledgers 1` | 4 | 7,178 to 9,300 |

A ledger is loaded from 4,000, so only the third and the last row show that. In the whole run the floods had 32 to 109,888 keys read in batches, but **loaded none of its four ledgers**.
No run on real processes was seen to part two loaded ledgers that shared a leader.

Two short trials on the earlier build chose the overload's size. One with 24 rooms passed. One with 12 was stopped after three minutes, in a long fault, and not judged.

## The whole run, repeated after the last fix

Another independent check ran all 158 faults once more: `hence-check run --seed 518724 --share N/8 -- --shards 2`, with the default load.
The program was the quick build of 85060a9b. No node's code differs between that and bc4a1cb9. The checker was built from 69c1707e, so its HTTP client had 5669fea1.
The eight shares ran at once, on four cores each and one disk. They filled the host, whose load reached 222. With no fault, a share's longest write took about 0.7 to 1.1 s in the seven that ended first.

| Share | Faults | Operations | 429s | Result |
|---|--:|--:|--:|---|
| 1/8 | 20 | 102,433 | 91,123 | **Failed** progress (f) |
| 2/8 | 20 | 82,905 | 0 | Passed |
| 3/8 | 20 | 73,200 | 2,642 | Passed |
| 4/8 | 20 | 55,553 | 952 | Passed |
| 5/8 | 20 | 82,204 | 4,479 | Passed |
| 6/8 | 20 | 50,975 | 0 | Passed |
| 7/8 | 19 | 74,460 | 34 | Passed |
| 8/8 | 19 | 159,534 | 1,463 | Passed |

**(f) Three replayed writes waited 15 to 16 s in "jump all wall clocks"** (P55, P66). Not fixed, and not run again. Each was refused about 30 times for want of CPU, and then got a 200.
This looks like (d), but here the fault's own 29,097 replays made the overload. The fault goes on while clients wait, and so do its replays: it lasted 104 s, against 14.5 s on 650457dd.
The build was slower this time, and the shares were eight, not three, so whether 85060a9b plays a part is not known.

The limits that are printed but not judged (P56) were missed by more than before. In milliseconds:

| | Limit | Measured |
|---|--:|--:|
| Executors killed: p99 of reads | 20 | **384** |
| Executors killed: p99 of writes | 50 | **966** |
| Executors frozen: p99 of reads | 250 | **255** |
| A ledger's member fails: the longest write of six faults | 1,500 | **2,802**, and over the limit in four |

The floods had 3,303 to 78,532 keys read in batches. No ledger was loaded: each had 205 to 381 writes a second.

Six changes to tests were read too. **Two are looser than what they replaced.**

| Commit | Test | As strict as before? |
|---|---|---|
| 32bf5dfe | `a_cleared_key_of_any_kind…` | Yes. Another test asserts that empty options are refused |
| 7759c1e6 | `a_request_leaves_once…` | Yes. It asserts the same, and only sends the redirected request later |
| bc4a1cb9 | `old_objects_expire…` | **No.** The reported window had to have moved once the old images were gone, and now has 90 s more. The writer does store the window, remove, and then report, so the old test could fail. But the new one would also pass a writer that removed first. Reading the stored window at once would show that |
| 4d5d129e | The scenario of gaps | Yes. Its kills, audit and limit are the same |
| 1dbe2f81 | The simulation's check of values | **No, on purpose.** It excuses a refused run's read of a key that it wrote with `onlySeen`. All that a client gets is still judged, and a new test holds it to that |
| 69c1707e | `a_ledgers_three_disks_are_lost…` | Yes. It keeps the old test and adds one |
