# An independent check of the new features and the speed work

A model that wrote none of the features tried each on real processes as it was merged, and read the tests that their authors replaced. It did write one fix, of the first finding below.
Its four cores were shared with builds, and the machine's load average was from 30 to 200. So no time here is a measurement. Builds are development builds unless they are called release builds.

**It found two wrong answers, and both are fixed. No record lost an acknowledged write.** Five runs of `hence-check` failed, chiefly on time limits, and another was spoiled. No one build has had all of its faults.

## Found

| Finding | Afterwards |
|---|---|
| An app was started while an export of 6e8331e6 was being imported, and a controller froze. 397 of 527 reads saw keys past their dates, and 115 of 148 renewals brought expired data back for good | [Fixed](../fences-and-old-expiries.md#an-app-that-was-started-amid-its-import). None of 60 reads and 46 renewals was wrong. With no fault, and in converting a folder under calls, nothing had been wrong |
| After the first fix of `mayChangeTopLevel`, a named package could still change an object of the app's that it also held. Ids repeated in 3 of 39 forms, and in 9 with `+instances` | Fixed. Of those forms, only a counter that the package itself makes under `+instances` repeats, which is what that entry allows |
| For some minutes, the main branch could not open a ledger's folder of 6e8331e6 | Its author had mended it by then |
| `ctx.orderedId()` can sort below the ids of a callee that threw | The guide now says so |
| Slow index builds are caused by expiries, and not by writes. A build polls every id that expired in the last 30 s, until it is live or that old. Over 100 ids it took 1.2 s with no dates or far ones, and had not ended after 100 s with dates of 300 ms | [Fixed](../indexes.md#keeping-entries) |
| `client.watch` throws if jsdom's `document` is global beside Node's `AbortController` | Fixed in 20421f32, and not tried again |

## Features in other forms

| Feature | Record | Wrong |
|---|---|--:|
| A session's time | 7,569 calls against an exact model of expiry, under four steps of all clocks and four kills | 0 |
| Tokens from lost histories | With 8 ledgers, every disk went back. All 1,576 uses of a token that had seen a lost write got 400. So did 10 of 178 that had not | 0 |
| Ordered feeds | Made ordered while cached, with mixed types, duplicates, clears, dates, a raised `keep`, an export, an unsorted import, a restart, a restore and a rollback | 0 |
| `ctx.orderedId()` | Callees side by side, retries, 100,000 in a call, steps of the clocks, `hence clock accept` and a restore | As above |
| Gaining a guard | A mutation of 6e8331e6 was upgraded and had seven changes of guard, under kills and pauses. 2,714 keys got 10,856 answers | 0 |
| Certificates | The authority was replaced on three machines with HTTPS and a backup, and one was killed in each round. A certificate's file was spoiled, removed and replaced by a link. 423 guarded writes | 0 |
| Rolling upgrades | Five local upgrades and rollbacks under the model below, with 20,403 calls. `hence-check run --upgrade-to` with six more faults passed, with 11,813 writes | 0 |
| React hooks | From the npm package: the template passed `tsc` and built. A page made 400 optimistic writes under eight faults, in 1,106 renders | 0 |
| HTTP/2, with the framing that was then withdrawn | Node's client and curl, with padding, small windows and tables, resets, and heads and bodies past the limits | 0 |
| The engine's quick paths | 40 scripts of promises, arrays and JSON gave Node's answers | 0 |
| Streams of changes, and `retire` | Two readers a shard, which stalled and died within batches, under 7,491 writes, an import, a deploy without the stream and eight faults. A first try ran out of time in a slow build. 25 retired keys stayed empty through a restore | 0 |
| Dense merges | 1,175 requests compared them with plain reads, as feeds expired, were cleared and were retired | 0 |

**The model.** Each write also went to a log of its id, which each reading request read too. The client worked out from that log what every read must give: pages, sizes, merges and index pages of seven kinds of family,
read directly, through memos, callees and watches, and after the request's own writes. It also checked sessions, guards' turns, ordered ids, and that each write applied once.

| Build | Conditions | Calls | Checks | Wrong |
|---|---|--:|--:|--:|
| 34bd8852 | Caches of 4 MB, and 10 faults | 3,958 | 46,123 | 0 |
| dc33b42a | The same, over HTTP/2 | 17,528 | 195,732 | 0 |
| ce2a1cd0, release | The same, with two full restarts among the faults | 21,863 | 241,841 | 0 |
| ce2a1cd0, release | Queries that share a slow memo's run, after a callee or their session's write, and 9 faults | 6,206 | 74,707 | 0 |
| c0764454 | Dense merges of up to 41 feeds, and 5 faults | 5,001 | 335,447 | 0 |
| c0764454 | The same, with caches of 4 MB and 3 kills | 3,809 | 250,894 | 0 |
| c0764454 | No faults, and index pages whose records stay text | 4,934 | 53,439 | 0 |
| The last release build | Dense merges, caches of 4 MB, and 6 faults. A run before it was void, as it was given an earlier build with no such option | 19,066 | 1,214,853 | 0 |

## Runs of `hence-check`

The first five rows are of a release build from before the features, and the next two of development builds.

| Build and options | Faults | Writes acknowledged | Result |
|---|--:|--:|---|
| `--seed 7301`, the two restores and `outvote etcd` | 3 | 2,821 | Passed |
| `--seed 7302 --share 1/3` | 53 | 60,483 | **Failed.** `indexes`, where the check was out of date. `convergence`: 14.8 s after `fail all stores' reads, restart`, where 10 are allowed. No ledger led until 11 s after the healing, and the logs do not say why |
| `--seed 7302 --share 2/3` | 53 | 34,082 | **Failed.** `context`: 2.3 s ahead, which a0ab0d82 has since fixed. `convergence` (30 s) and `progress` (22 s), while the next run had the same cores |
| `--seed 7303`, ten faults twice | 20 | 7,378 | **Failed.** `convergence`: 19 and 21 s after `fail 20% of stores' reads`. One store had about 3,000 damaged spans each time. It shared its cores with the run above |
| `--seed 7302 --share 3/3` | 4 | | Spoiled: this check replaced the program in mid-run, with one that could not open the folders |
| The same, with `--upgrade-to` | 7 | 3,590 | **Failed,** and was cut short. `progress`: one retry waited 18 s after `wipe two disks`, mostly on 429s. A second cluster had the same cores |
| `--seed 7304 --upgrade-to`, alone on its cores | 17 | 11,813 | Passed, `wipe two disks` included |
| 85d996e2, `--seed 7305 -- --cache-mb 2`, the faults of caches, relays, gateways, executors and zones | 43 | 60,287 | Passed. With executors killed, p99 was 661 ms for reads and 2,018 ms for writes, far over the limits of 20 and 50 ms |
| ce2a1cd0, release, `--seed 7306 --share 1/3` | 53 | 97,390 | **Failed.** `progress`: three reads waited 19 s in `kill storage without etcd for long`, just after an import had emptied the caches. That fits [a known issue](../bugs/cold-reads-wait-for-a-dead-leader.md) |
| The same build, `--seed 7307`, the five faults of failing reads, alone on its cores | 5 | 4,028 | Passed, and `hence verify` took 4 s at most. So busy cores are the likely cause of the slow convergence above |
| c0764454, `--seed 7306 --share 2/9` | 18 | 16,858 | Passed |
| ce2a1cd0, release, `--seed 7308 --short` | 13 | 16,574 | Passed. With executors killed, p99 was 130 ms for reads and 387 ms for writes |
| The last release build, `--seed 7309 --short` | 13 | 15,054 | Passed |

**The 11 s with no leader are still not explained.** That fault was run seven more times on later builds, on a crowded machine. Each time a ledger led within 0.6 s of the restart, while the stores still could not read, so it does not follow from the fault alone.
A recovery that lasts 2 s now logs what it waits for.

## Other records of the release build of ce2a1cd0

- All 94 outside cases of lost data, wrong answers and security passed. The other cases, `more_faults.py` and unused seeds were not run.
- Murmurline had no wrong answer and no unanswered call in two runs of 25 s at 3,000 requests a second. Executors were killed every 5 or 7 s, and in the second run a ledger's leader too.
  The worst windows' p99 was 24 and 26 ms for reads, and 65 ms for the second run's writes, so both missed the limits.
- `large_calls_cut_executor_link` and `colliding_ids_stop_cluster`, which [had failed once](replaced-mechanisms-checked.md#outside-cases), passed on 6e8331e6 and on the build from before the features.
  All 481 large calls got 200, and the longest silence was 254 ms. The earlier load of up to 800 is their likely cause, but that was not reproduced.

## The promises

The numbers are those of [the list](../promises.md).

| Promises | Checked here by | Result |
|---|---|---|
| Durability, and old disks: P1 to P5, P8, P10 to P12, P83 to P87 | `hence-check`, and the cases | Kept |
| Causality, sessions, barriers, guards and memos: P15 to P26 | `hence-check`, the model and Murmurline | Kept |
| The clock, and expiry: P27, P112, P153 | `hence-check`, and the model of expiry | Broken on the first build, and kept since its fixes |
| Retries and statuses: P28 to P35 | `hence-check`, and gaining a guard | Kept |
| Values, imports, jobs, sends and watches: P37 to P47, P110 to P114, P140 to P143, P154 to P156 | `hence-check`, and the model | Kept |
| Backups, restores and upgrades: P89 to P92, P163 | `hence-check`, and the forms above | Kept |
| Keys and users: P75, P76, P99 to P103 | `hence-check`, the cases and the forms above | Kept |
| Convergence within 10 s: P49 | `hence-check` | **Missed** four times, on busy cores |
| No wait of 15 s: P55 | `hence-check` | **Missed** in two runs that shared their cores, and once while etcd was down |
| Latency under faults: P56 | `hence-check`, and Murmurline | **Missed** on these cores |
| Scale, placement, true power cuts, expiring receipts, and most limits | Nothing | Not checked |

## Checks that were changed

| Check | Change or verdict |
|---|---|
| `hence-check`, a plain key after a restore | It must now get 410 from the restored cluster, and still may not anywhere else |
| `hence-check`, `outvote etcd with empty disks` | The operator gives the `hence ledger recover` that `hence status` names, and gives up no node. Every write is still owed |
| `hence-check`, indexes | It already compared pages with a scan under every fault. It failed whenever `hence storage delete` ran, during which the guide says that pages throw. It now allows that error during that command only |
| The simulation's `inspect_leases` | A gateway's exemption now ends at its time, even if the round ends first |
| The trial of availability | It excused every old request if a ledger had refused any. Now a ledger must have refused that very request. It is still looser than before e9f786c4, by the known issue of the late 410 |
| The ledger's newcomer's note (2ff28782) | Strict again: only a node with no epoch gets it, and the tests pass |
| `large_calls_wait_in_their_queue…` | Partly restored: a small mutation overtakes large mutations. No test shows that it overtakes large queries |
| The store's memory, 8 KiB more | Looser by 0.8%, and left. It is a budget, and no fault test |
| c432f863, disks from images | Slightly looser, and left. The operator cannot know that such a disk has caught up |
| `nothing_starts_without_a_majority` | Sound. A gateway that nobody can confirm must now refuse |
| The scaling simulation's busy gateways | Looser, and left. It does not count the probes of gateways under 80% busy |
| `bloat`, and 2 s on a full disk | [Already checked](stored-data-and-two-limits.md). They were not run again |
| Four tests that used a gained guard as a refusal | As strict |
| `a_sessions_time_does_not_go_back…` | It now uses a frozen executor, and no longer a step of 5 s between gateways. The model of expiry covered that here |
| Two tests in `large_cache.rs`, and rule 712's | The two are stricter, and the third follows the new design |
| The overloads' costs (2e7d3853) | Stricter. A cost that cannot be read used to count as zero |
| Two tests of lost histories (35fbf152) | As strict, from reading. Only the set-up is repeated, before any outcome is known, and no assertion has changed |
| `crowded_relays.rs` | Its limits on moves and misses were raised after it first failed. It still compares every cached value |
| `large_feeds_are_dropped…`, and placement's `settle` | As strict, with the same limits. The second waits out the new reprieve, which has tests of its own |

The changes to `hence-check` and the simulation were made by this check, and have had no other. [A later reading](read-by-a-newcomer.md#five-checks-that-were-looser) tried to restore the looser ones.
