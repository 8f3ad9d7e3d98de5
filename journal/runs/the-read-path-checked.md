# The read path, checked after its speed work

An independent check read the changes to memos, merges, caches, relays, stores and the ledger's sender between 2da118bd and 166c9111, for ways to a wrong answer or a lost write.

**It found one wrong answer, which e06a11a9 fixes, and no lost write.** Two of its three runs of `hence-check` failed the promise of progress, on too few cores.

## The wrong answer

A cache remembered, for each region, the import that it had last been emptied for. A reset kept that time, though it can take the frontier back below it.

1. One shard's relay tells a cache of an import, while another shard's has stalled before it.
2. The cache starts again empty, because a million changes wait for the stalled shard. With one shard, a new relay that cannot replay the gap does the same.
3. It caches values from before the import.
4. The lagging relay comes to the import and says so. The cache takes that for a repeat, and goes on serving the old values.

It was found by reading. `an_import_that_was_heard_of_before_a_reset_empties_the_cache_again`, in `cache/tests/races.rs`, fails without the fix. It was not reproduced on a cluster.

## What was tried

All runs had two cores, which other work shared, on a host of 32 whose load was 58 to 236. They used `dev` builds. Each cluster began with two shards and two ledgers.

| Commit | Run | Result |
|---|---|---|
| fde827ce | A count given to over 500 pairs of a built-in and its receiver, in 15 ways and at 5 values, in a memo and outside one (`runtime/tests/holes.rs`) | No difference. Its first two runs failed by its own mistakes: it gave a locale, and left a promise unawaited |
| 4d4c35fc | A model of each snapshot (below), 120 s, and 90 s more with `--push-limit 0` | 42,059 answers, 122 faults, 14 imports: none wrong |
| 166c9111 | The same, 90 s, with executors killed too | 17,516 answers, 41 faults, 7 imports: none wrong |
| 166c9111 | `hence-sim --from 675000`: 150 seeds of `--focus caches`, 100 of all | Passed |
| 4d4c35fc | `hence-check run --seed 67501`, with faults of caches and imports | **Failed** progress (a), and was cut short after three faults. The other 26 promises held |
| 4d4c35fc | `--seed 67502 --rooms 1 --pause-ms 60`, 15 faults of caches, relays, ledgers and imports | **Failed** progress (b). The other 26 held |
| 166c9111 | `--seed 67503 --rooms 1 --pause-ms 60`, 7 faults of executors, caches, relays and imports, without those of (b) | Passed, though a write waited 11 s while executors were killed |

The model is a script that is not in this repository. A writer's step is a function of its number, which it stores, so each answer says what all its values must be.
It compared counts that memos copy, look at or nest (negative, fractional, 10^12), pages of a set and a map that are used as queues and refilled behind their fronts, and `mergeNewest`.
It read them with no token, with the writer's, and within the mutation. Storage and serving nodes were frozen for 40 ms to 3 s, and the shards changed between one and two.

**(a) Mutations waited up to 24 s.** Gateways refused 11,772 of 38,558 attempts, mostly for want of CPU. Plain writes waited about as long as guarded ones, 22 s.

**(b) A write waited 83 s, and a read 30 s,** while "kill relays under large caches" filled its caches, which took 12 minutes. The controllers moved executors off a slow or silent cache server 17 times in the run.
Under the other 14 faults no call waited over 3.5 s. The same fill on a local cluster, with three writers beside it, showed no difference between builds: in turns of 30 s, 2da118bd made 34 and 26 fills
and a `quick` build of the new code 25 and 28, with no refusal. That did not reproduce the waits.

A lack of CPU is the likely cause of both. Neither was repeated with cores to spare, so that is not shown.

## The tests that were changed

| Test | Verdict |
|---|---|
| `large_and_hot_ranges_split…` (5c4baf4b) | **Weaker**: splits got the five minutes that only moves need. 548fbde1 checks them before the wait |
| `cache/tests/expected.rs` (a9c1bb2d) | **Weaker**: it showed that old changes are not used, but no longer that they are let go. 548fbde1 counts them again, with the old bounds |
| `a_slow_store_gets_less…` (5c4baf4b) | As strict, given the wait that is now intended |
| `cache/tests/races.rs`; the store's `reads`, `rows`, `room`, `jobs` and `damage`; `slow_store.rs`; `a_memo_depends_on_what_nested_ones_read…`; `watching.rs` | As strict or stricter |
| `what_waiting_callees_have_written…` (24369f85) | As strict, together with `greedySiblings` |
| The ring's unit tests (f5ff3252); those of LZ4 and of a generation's catching up | Replaced or removed with their mechanisms |
| The simulation's slow sender (f034cdfe) | It only adds faults, but shifts every seed. Whether seeds that were kept for one bug still reach it was not checked |
