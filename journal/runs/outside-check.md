# The outside check after the store, caches and flow control were rebuilt

Every run is listed. All were `--profile quick` builds with two rooms, on a shared machine at a load average of up to 100, unless the row says
otherwise. "Small" is `--colocated --receipt-life-s 90 -- --ledgers 2 --cache-mb 1 --range-mb 1 --memo-mb 1 --shards 2`. No run lost a write or broke causality.

| Platform | Seed | Faults | Operations | Result |
|---|--:|---|--:|---|
| 65a0252 | 31001 | The 76 that the check had, two shares on four cores | 434,312 | **Failed** (a), (b) |
| 65a0252 | 31002 | 20 new ones | 104,739 | Passed |
| 4275164 | 31003 | All 96, small, four shares | 497,672 | Passed |
| 151b9f3 | 31004 | 17 with imports, flipped bits or full disks; global routing, three ledgers, 1 MB ranges | 119,575 | Passed |
| 151b9f3 | 31005 | 11, with 40 rooms on four cores: 52,246 attempts got 429 | 261,822 | Passed |
| e108067 | 31006 | All 99, three shares | 523,268 | **Failed** (c) |
| b2de15b | 31007 | 9 in the middle of an import, twice; 1 MB ranges | 147,033 | Passed |
| ae19062 | 31008 | Twelve two-core machines, 12 faults | 439,343 | **Failed** (d); all else was kept |
| b2de15b | 31009 | 8 freezes of gateways, to repeat (c) | 28,394 | Passed, so it did not |
| ae19062 | 31010 | A new fault, aimed at (c) | 12,205 | **Failed** (c), on 147 requests |
| 3db900f | 31010 | The same, after the fix | 10,983 | Passed |
| 3db900f | 31011 | All 100, three shares | 535,710 | Passed |
| 3db900f | 31012 | 15 that have limits on time | 61,723 | Passed |
| 99c699e | 128490 | All, four shares | 658,373 | Passed |
| 99c699e | 216226 | All, four shares; colocated, two shards, 1 MB caches, memos and ranges | 608,404 | Passed |

**(a) `hence verify` passed 21 s after all storage thawed**, against a limit of 10. Ledgers moved eleven times meanwhile, and a move restarts
their comparison. In the same 20 s the ledgers of two other clusters on that disk moved as often, and one of them (`--short`, seed 117257)
took 14 s to verify. So we infer that the shared disk set it off. But moving when every disk is erratic helps nothing, and that is the
platform's doing. No fault of the check provokes it. A script in which some member always looks slow made 19 moves in 40 s; each move
that closely follows another now doubles the wait for the next, and it makes five or fewer. Moves off full or draining nodes do not wait.

**(b) The check expected a node to exit when its syncs report a full disk**, which nodes have stopped doing on purpose. It now requires
that the node stays up and that no ledger has it as a member after the same 10 s.

**(c) `ctx.now()` was 2.1 s behind**, for five requests, at a gateway that had been frozen for 2.2 s. It took the date from answers that had
waited in its sockets. Until then the check had never compared `ctx.now()` with a clock. Fixed in 8609696.

**(d) The check started an import while every machine's power was off**, took the refusal for a fault, and made no more imports. So nine imports
met the first five faults, and none the last six. The check now excuses a command that starts in such an outage and fails at once. This run was not repeated.

## Does it catch anything?

Builds that leave out rule 18, 19, 35, 36, 37, 38, 40, 61 or 62 each failed at the first try (seed 7, one room). Without rule 64 the
check **passed three times**. An import takes two seconds, and every fault began in the first 0.8, so none met its commit. That holds for seeds 31002 to
31006 too. With faults at any moment of it, and clients that keep asking a cut-off gateway, 16 requests missed a finished import.

## After the fixes to damage, copies, relays and keys

An independent check listed the promises afresh from the documents, and compared them with what `hence-check` did. Seven faults and two
kinds of request were missing:

| Promise | What was added | On a0410c8 (seed 52002) |
|---|---|---|
| A read error that passes costs nothing | Every store's reads fail, or 20% of them | Never recovered, from either |
| The same at a start; `storage recover` tries the disks again first | All stores restart meanwhile; the command runs just after | Not tried |
| No sector holds both a thing and its copy | The first or last sector of a file is zeroed in three stores | **Not caught** in three rounds |
| A key that agrees with clocks that have just jumped is taken | Clients' clocks jump too | 400 `key_from_future` |
| A large cache changes relay and stays right | 3.6 million keys are read into the caches, and every relay dies twice | Not tried |
| `mergeNewest` counts repeats once | The catalog appends each visit up to seven times | Wrong merges |
| A function cannot declare a family | A call that does must get 422 and apply nothing | Not looked at |

All runs were release builds of 292c022. "All" is 107 faults in four shares, side by side on 16 cores that ran nothing else.

| Seed | Faults | Operations | Took | Result |
|--:|---|--:|--:|---|
| 52001 | The seven new ones, with 1.4 million keys; two rooms | 38,508 | 62 s | Passed |
| 579284 | All, with the default settings | 1,236,876 | 373 s | Passed |
| 644313 | All; `--colocated --rooms 2 -- --ledgers 2 --shards 2 --cache-mb 1 --relay-cache-mb 1 --memo-mb 1 --range-mb 1 --store-memory-mb 16 --history-s 35 --purge-after-s 180` | 653,338 | 312 s | Passed |
| 52003 | `--rounds 2 --only "wipe two disks,add and drain,lose two machines" -- --store-memory-mb 2 --copy-mb-s 1`, so that copies spill. A profile showed a spill being replayed | 190,858 | 234 s | Passed |

The 25 scripts that repeat known bugs from outside all passed on the same build, at the first try.

While a fifth of every store's reads failed, the slowest request waited for 2.8 to 4.4 s, about as long as the errors lasted. That breaks no promise.
The check still never gives up an id that is really lost, and does not judge whether a cache kept its keys.

## After flow control and hedging were rebuilt

An independent check read the promises again, and repeated the runs with fresh seeds. All were release builds of d1abb00, and each was run once.

| Seed | Faults | Operations | Took | Result |
|--:|---|--:|--:|---|
| 673552 | All, with the default settings, in four shares on 16 cores | 1,111,824 | 345 s | Passed |
| 695448 | All, with the small settings of seed 644313 | 614,523 | 317 s | Passed |
| 914605 | `--rooms 60 --pause-ms 2`, in two shares on four cores each, to overload the cluster | 371,301 | 137 s | **Failed** (e); the other 24 promises were kept |
| 914605 | `--rooms 2 --only "kill executors" --rounds 3`, on four cores | 13,885 | | Passed |

The 25 scripts that repeat known bugs from outside all passed on the same build, at the first try.

**The two whole runs never saw a 429**, so they say nothing of a queue that sheds. The third run was added for that. It got 358,336 of them, with no
wrong answer, and no write lost or applied twice.

**(e) Three writes waited 17 to 24 s, against the check's limit of 15.** For the whole run the clients tried to write about five times as often as there was room for,
and four attempts in five were refused. Nothing was stuck: the rate of answers held steady, and no attempt of those three took over 409 ms. But each was refused 32 to 36
times before its 200, and the check's clients pause for a tenth of the time that they have waited. A retry has no seniority, so under lasting overload nothing bounds
one request's wait. The promise of progress allows such refusals, and the check does not. Neither was changed, and the run was not repeated. The check
stopped each share at its first long wait, so only three faults met the overload: executors killed, caches stuttering and a gateway killed.
[It has since been fixed, and repeated](../seniority-for-retries.md).

**The limits for killed executors were missed in one run**, which the check prints and does not judge. Reads' and writes' p99 were 53 and 128 ms with seed 673552, against
20 and 50. With two rooms, which is how the guarantees measure them, they were 7 and 20 ms (seed 695448), and 20 and 44 (the last run).

The check still does not judge these, which flow control could break:

- That a fault alone causes no 429, or that a 429 is prompt, has `Retry-After` and names the right node. It accepts any that is retryable.
- That a request has its 30 s. It accepts any 504, and never times reads of many cold keys, for which storage has 3 s.
- That one function's flood spares the others; waking from zero, and scaling by load.

## After the last change to hedging

Caches then began to hedge sooner past a relay that another has outrun (`919d538`), so an independent check repeated the default run, once, on a release build of f0ff074.
Seed 192802, with all faults in four shares on 16 cores, **passed**: 1,129,424 operations in 340 s. So did the 25 scripts that repeat known bugs. The small settings and the
overload were not repeated, and this run too saw no 429.

**The limits for killed executors were missed again.** Reads' and writes' p99 were 63 and 127 ms, against 20 and 50.

**Reading that change found a defect that the run did not.** A cache that counts its relay as outrun no longer challenges it for small reads, and goes on counting it so after it has
recovered. If the relay then goes deaf, the cache is slow to leave it. In the simulator, with relays that were slow, then well for 3 s, then deaf, pages' p99 in the next
four seconds was 180, 197, 75 and 98 ms. Without the change it was 197, 9, 10 and 10, as it also was with a challenge for every overdue read. No request failed.

That defect went when misses stopped passing through relays (283a4cc). Someone who had not written that change built the scenario again, with 300 cold pages a second. Pages' p99 in the four
seconds was 8 ms in each, and 10 or 11 with round trips of 2 ms, as it was while the relays were well. A relay is left once a request to watch has gone unanswered for 0.5 s, which `a_deaf_relay_is_left` checks.

## After direct misses, pinning and the background budget

An independent check read the promises again, and repeated the runs with fresh seeds, on release builds. Each was run once. No promise in the guarantees had changed.
The check's nodes join as real ones do, so pinning and HTTP threads were on.

| Platform | Seed | Faults | Operations | Took | Result |
|---|--:|---|--:|--:|---|
| 05e4a60 | 365186 | All, with the default settings, in four shares on 16 cores | 1,106,616 | 374 s | Passed |
| c666c4f | 207169 | All, with the small settings of seed 644313 | 642,219 | 325 s | Passed |
| c666c4f | 303744 | [The overload](../seniority-for-retries.md), in two shares on four cores each | 1,688,570 | 350 s | **Stopped** after 9 of 30 faults (g) |
| 05e4a60 | | The 25 scripts that repeat known bugs, on busy cores, with their files in memory | | | **One failed** (f) |
| c666c4f | | The same, on busy cores and a disk | | | Passed |

**(f) Stores that were half full of live data refused 24 of 1,500 overwrites with 507.** The [background budget](../one-background-budget.md) could delay each step of a merge by 4 s, however
full the disk, so on busy cores garbage grew faster than it was freed. With four spinning processes on the cluster's four cores, 227 and 264 were refused. Since c666c4f no step is delayed once
the disk is 60% full, and two such runs refused none. The store's own test of overwrites could not see this, as it takes every step at once. The cost to requests on such a disk has not been measured.

**(g) The overload was stopped for lack of time, so it is no pass.** Before each fault the check waits for a moment at which no request is a second old, and that took up to two minutes. When seniority was added, the same
load got through 15 faults in 186 and 263 s. Why such moments are now rarer has not been traced: the seed and the host's load differed, as well as the code. There were 1.9 million 429s, and the longest waits were
8.4 and 11.8 s, against 6.2 and 8.2 then, and a limit of 15. What had been recorded keeps 22 promises. The other three (reused keys, refusals and progress) are reported as broken, since they need the final audit, which never ran.

**The limits for killed executors were missed again** with the default settings: reads' and writes' p99 were 65 and 140 ms, against 20 and 50. With two rooms they were 15 and 28.

The operator's guide has new statements that the check does not judge: the bounds on the delay of background work, a node's sizes, and that only one thread claims a core. Nor does it judge the limit on a gateway's HTTP buffers.
