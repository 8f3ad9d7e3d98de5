# An independent review of changed fault tests

When a fault test fails, the system is to be fixed. A test that is itself wrong may be replaced by one as strict, if someone else
checks that. This is that check, by someone who wrote none of the changes, for `3a8b790` to `0253bbf`. It covers the changes that their
authors reported, and the differences in existing tests, the simulation, `hence-check`, the scenarios and the promises. Where it was
cheap, the earlier test was run against the later code. None of those runs showed a lost write or a wrong answer.

## Not resolved at the time

**A right key can be refused just after most clocks jump.** The "statuses" promise lets a UUIDv7 key be refused only if it is far from
most wall clocks. The simulation also excuses every refusal from a jump until 3 s after healing. With only the promise's excuse, 32 of
113 seeds fail, mostly in the first second of a cluster that was founded with wrong clocks: a leader goes by the last median that it
heard. The answer is 400 or 410 and nothing is applied. The excuse belongs to new faults, so no older test was eased,
but the promise is not met. It stands as written, and [the guarantees](../../docs/internals/checking.md#promised-but-checked-only-in-part)
now list the miss. A leader whose own clock has jumped since it last heard the median could answer "try again"; that was not built then.
It [has been since](../wrong-clocks.md#keys-just-after-a-jump), and the excuse is gone.

**A flood of misses delayed other functions' misses.** Its scenario failed, and was changed to fewer, larger reads, with 200 ms allowed for
pages that are not cached. Held to the limit of the other floods, even that workload failed: pages' p99 was 126 ms, not 20. The test had been
eased to fit the code. Stores have since been given a fair queue, and [the first limit is back and is met](#a-fifth-review-flow-control-and-dates).

## Eased, and now restored

| Change | What had been lost | Now |
|---|---|---|
| `random_faults_lose_nothing` failed, and then its cluster scrubbed every 2 s (`13c169d`) | The old test was wrong for the new engine: its damage was seen at once, and a real flipped bit is not. But no store test had hidden damage any more. Without the scrubs, seed 34 fails, with a store that has "no whole copy" of 8 ranges | It runs both ways, and other tests do not scrub. Without scrubs, a first `verify` after damage may find a copy missing, but none that differs; every read must be answered, and 2 s later all must be whole. 100 seeds pass each way, 34 among them |
| With `--recover-after-s`, only one machine had bits flipped (`580be08`), and the other's watermarks were spared (`65a0252`) | The setting's assumption fails only if a second machine loses a log's end *and* its watermark. Either alone is covered, as is all damage to its store | The second machine gets all kinds of damage, to either its logs or its watermarks. 1,200 new seeds pass |
| The excuse for refusals after a jump of the clocks (`1b6416d`) | It also covered keys that had been answered, which must get their receipt | It does not, unless keys expire in that seed |
| The simulation's operator accepted a refusal of any edit of an import | Only an abort can rightly be refused | Only that is accepted |
| `executors_that_stall_by_turns…` got other traffic (`a4f66ba`) | The quiet case | Both run, and pass |
| The five tests of `throttle.rs` moved to `flow.rs` with the same limits (`a483f75`) | Their stand-in executor now reports its queue, which is easier | The bottleneck test runs with one that does not, too, and passes |
| After they failed, the cold step was judged after 7 s and not 5, and "within limits" let 1% be refused (`61f85de`) | The goals | 5 s, and no refusal. The later code passes |
| The slow lane's test went with the old measure of load (`a483f75`) | The only test of that refusal | An executor's test floods the slow lane |
| `hoardTogether` expects 422 (`721d206`) | That is right, as it would fail on every attempt. But it was the only test that requests which are too large only together are retryable | An executor's test has that |
| `one_controller_can_raise_the_floor` waits 100 ms, not 30 (`ae21257`) | Both are one renewal, and no promise rests on it. But the gateway's tests did not have the quick path that replaced frequent renewals | A second test allows that path 5 ms |
| The spares' model has a load of 500,000, not 850,000 (`45ae666`) | Spares now come in at half utilized, not three quarters, so the old load takes 12 stores and not 9 | Both loads are tested |

## Justified

- **Sparing a second machine from damage that leaves no trace** (`65a0252`). The setting's assumption was written down in `377fbdc`, before
  the failure, and the system was fixed too. Checked again: seed 41000166 fails at `13c169d`, and passes there with the fix of `acbcedf`
  alone, under the old faults.
- **The simulation's inspection of replicas waits 110 ms, not 50**, since seed 42029110. A simulated disk read alone may take 60, so the old wait
  failed replicas that were not behind. A replica now has 30 ms to reach the snapshot, which is less than before, and the 10 s for convergence stand.
- **The placement model bounds the bytes of small moves, not their number** (`e86e3f4`). The system was fixed for seed 42046996, whose limits
  stand, and the model follows it. Large ranges have the bounds that they had. Nothing now bounds the number of tiny moves but the number of ranges.
- **Fillers that take freed space too.** The tests require that a full disk saves nothing, so the disk must stay full. The simulation's random
  fault still fills a disk once and leaves it. Its trial asks for reads from full disks only where stores have 1 MiB of memory or more.
- **A full disk no longer stops its node**, in the ledger's test and in `hence-check`. Survival is the stronger demand, and an I/O error still must stop it.
- **A ledger's table is whole or absent after a crash.** The real disk now syncs a draft and renames it.
- **The stand-in controller grants no floor below what it has cleared.** No real one does, and that is now asserted.
- **Scattered ranges, more moves at once for tiny ranges, three gateways, longer frame headers.** The tests follow the design, with limits as exact as before.
- **Deleted with what they tested:** the naps, the queue's length by the cost of steps, hubs, the refusal `Crowded`, and executors' restarts for a new relay. The faults of hubs are now faults of caches.

## As strict or stricter

The store's tests of damage and of reads; the simulation's operator, who no longer calls off drains; seeds with no operator, whose one
exception is worked out from the true state of the nodes; the models of `onlySeen`, memos and imports; shards, large values, finite disks and
the probes after healing; the clock's own test; and the scenarios. The only ignored test is the long run that `scripts/scaling` makes.

## Promises whose words are narrower

- **Progress** excepts a ledger whose members have all restarted while one is away. The system always waited then, and must, since two old
  disks look like two good ones. The operator's guide said so and the promise did not.
- **Statuses** excepts a client's clock that shows a date for the second time. A new key cannot then be told from a forgotten one of that
  date, which "exactly once" requires to be refused.
- **A request whose calls hold over 1 GiB on one executor** is a 422. It was retryable, and never succeeded.

Nothing that the requirements promise has been narrowed.

## A second review

Someone else, who wrote none of them, checked four changes that the first review had made or had not reached, up to `e416756`. In each the
old test was wrong. Two of the new ones were looser than they needed to be.

| Change | Why the old test was wrong | Verdict |
|---|---|---|
| The simulation's audit abbreviates padding (`7595bfa`), after seed 42002345 failed | Its result was over the 4 MiB that a result may hold, so the system had to refuse it | As strict. It is still one request at one snapshot, only runs of dashes are replaced, by their exact length, and the workload writes no `~`. An audit of over 3 MiB no longer travels to its client at full size |
| A member with a full disk must stay up and be replaced (`3f8e865`) | It required an exit, and the operator's guide promises that no node stops for lack of space | **Tightened.** The 10 s were looked at only while the member was still listed, and asking for the list can wait 90 s for a ledger that is short of a member. A late replacement now fails too. The fault has not been run since |
| An import that starts during an outage may fail (`bf9da49`) | Nothing promises that a command can start when no machine is up | Justified. It must fail within a second, and what it leaves is judged as before. The excuse is a little wider than the commit says: it lasts a second past the healing, when nodes may not yet listen, and covers any fault marked `stops`. On one machine every failed import still fails the check. The excuse has no test of its own |
| Without scrubs, the first `verify` may find a copy missing (`1d0caed`) | A flipped bit cannot be known until it is read, and `verify` may be the first to read it | **Tightened.** One damaged store excused a missing copy on any store. Now only a store whose bits were flipped in that round is excused. 40 seeds pass, 34 among them |

The two overload scenarios that failed after the first review were mended in the system (`011f70c`, `06ce1c5`), with their limits unchanged.

## A third review: new tests of the store

Six limits in new tests were changed after their drafts had failed. Someone who wrote none of them measured each at `6157440`. Two changes
hide real costs, one was needed only in part, and two were not needed. None hides a lost write or a wrong answer.

| Change | Measured | Verdict |
|---|---|---|
| `ageing`: bursts are judged on the second-busiest store, not on the sum | The second-busiest writes up to 2.1 MB in a 60th of a day, against a limit of 2.45. The busiest writes 2.8 to 5.4 MB on every steady day, of 11.7 MB on its disk | **Hid a defect, which has since been [mended](../ageing-a-store.md).** The same limit is now on the busiest store, which writes 2.3 MB. The pass that empties files of blobs after a sweep was not paced. It rewrote up to 4.5 MB of rows at once, and wrote 198 MB in all beside the sweeps' 630 |
| `ageing`: files may be 4 times the live tables, not 3 times and 30 | 256 at most in the steady weeks, where the old limit is 254 and the new 299. Over half of the files of blobs are under a quarter of a table | **Eased to fit the code, by two files, and partly restored.** The reason given, that files are joined up to a quarter of a table, was untrue. The count does not grow with age. The old limit holds again for the idle and the growing days |
| `ageing`: memory leaves out removed files that the simulated disk keeps | | Justified. They stand for a disk's blocks. A removed file that a store still holds is still counted |
| `ageing`: memory's growth is judged on each day's least | The daily peak is flat too: 1.03 MB in the second week, against a limit of 1.15 | **Not needed, and restored.** Both are judged |
| `damage`: a sector may cost 10 rows, not 6 | None of the 131 sectors costs more than 4 | **Not needed, and restored** |
| `garbage`: overwrites on a disk that is 65% live may write 20 bytes for each, not 15 | 12.4 for small values, and 18.5 for blobs | **Eased to fit the code. The goal is missed for blobs**, and holds again for small values. Blobs also cost twice what they did [before](../garbage.md#results) where there is room: 3.6 against 1.7 on a disk that is a quarter live |

## A fourth review: existing tests

This covers every existing test that was changed from `a0410c8` to `6157440`, unit tests and the simulation included, by someone who wrote
none of the changes. Two had lost something without need, and have it back.

| Change | Verdict |
|---|---|
| `replicas_that_are_each_damaged_elsewhere…` takes back a flip that would destroy a last copy (`25c6bfa`), after it failed | Justified. Its seed, 2, has one such flip, so the old test asked for rows that no disk had. Over six seeds only six flips are taken back. That seed, the 8 s and the verdict are unchanged, and it now asserts that no range is whole. It trusts the engine to say what is unreadable, which `any_one_sector_costs_only…` bounds. Rows with no good copy have their own two tests |
| `merging.rs` keeps repeats in its feeds, and then allows more than one round trip | **Restored.** One repeat in any of up to 40 feeds turned the check of trips off, so it seldom applied to large merges. Each case now runs both with and without its repeats |
| `tampering.rs` declares a known family from within a native, not a new one | **Restored.** A function may no longer declare a new one, but the top level may, and nothing made one there in the middle of another. A new test does, and has a declaration refused within a native |
| The cache server's `hostile.rs` expects a refusal of another app's read, not a hang-up | As strict about what matters. The read must be refused, any message with data fails the test, and an executor with no region or another's is still cut off. Hanging up was how one function stopped its app |
| `deploys.rs` has one `keep` for a feed, and one case fewer | Justified. An app with two no longer loads, which `an_app_that_cannot_load_says_why` checks. Both ways of keeping less are still refused |
| The stores' rig does not check answers in spans that were given up | Justified. The list is empty unless a test gives some up |
| The stores' tests of reads and full disks, the executor's and controllers' rigs, and the relay's `watchers` | They follow new signatures, with the same limits. The tests of shared tags and of imported JSON moved, with all their cases |
| The simulation | Stricter: two excuses for refused keys are gone, and there are new faults. One of those, read errors, counts as damage, so a halt of that node is excused until it restarts |

**The right key that was refused after a jump, above, is resolved** ([how](../wrong-clocks.md#keys-just-after-a-jump)). That replaced two of the ledger's scripted
tests, which required a refusal with no controller and so required the fault. Their replacement was written by the author of this review, and is covered by the next.

## A fifth review: flow control and dates

This covers the existing tests that were changed when keys' dates were mended (`51e3b26` to `292c022`), and when flow control and hedging were
rebuilt, by someone who wrote none of the changes. The goals changed with the second: a cold start may now be refused, if promptly, and users who
are cached have no priority. One goal is missed. Times are simulated, with machines side by side and then with round trips of 2 ms.

| Change | Verdict |
|---|---|
| The flood of misses is held to the limit of the other floods | **Restored by its author, and met.** All pages' p99 is 12.6 and 16.7 ms. The first workload was never committed, so a second scenario stands for it, with ten keys in each read: 13.3 and 17.1 ms |
| The flood of a dear function got 25.2 ms with round trips of 2 ms, after it failed | **Eased to fit the code, and the goal is missed**: pages' p99 is 20.5 ms, not 20. The allowance is now 21 ms. Side by side the limit is unchanged, and the p99 is 15.8 |
| The cold step may be refused in its first 3 s, and pages may take 500 ms | The goal allows the refusals, which are about 800 of 19,400. **Tightened** to the goal's 200 ms, and for writes too, whose failures in those 3 s were not looked at. The longest takes 180 ms |
| Cached users need not stay within limits beside a crowd of new ones | That is the accepted price of having one lane. The cold users' rate is unchanged, and no write may be refused after the first second. **Tightened:** no request may fail or take 500 ms at any time, where only the first second's pages were judged |
| `a_queue_may_grow_while_executors_are_being_added` failed, and became `nobody_is_kept_waiting…` | The old test required calls to be held for seconds, which the goal now forbids. The new one passed on any status and any throughput. **Tightened:** each call is answered or gets 429 within 200 ms (it takes 180), and 9,500 of a possible 10,000 are served (9,674 are) |
| Stores pay for each key and not for each message, and the inspector's reads are free, after 10 seeds in 1,700 failed | Justified for the inspector: its 500 reads at once would take 300 ms of the 110 that it waits, and that wait is unchanged. But the exemption covered all of the platform's own reads, so relays' pushes, which the overload scenarios used to pay for, had become free. **Restored:** only the inspector is exempt. The new draw also changes what every seed does |
| The window's tests moved to the gateway | As strict: the same shares and 15 ms, one sender now has a head start, and distance must be ignored after 4 s and not 9. The test that refusals halve a window once now uses long waits, as which refusals count |
| The test of the table of warm users | Deleted with what it tested |
| `scripts/overload` runs on separate machines | It reports, and never judged limits. Floods are beside 50% and not 30, and a zone is cut off and not frozen. The event `neighbour`, in which another program took the cores, is gone with no replacement |
| The ledger's `clocks.rs` no longer requires a refusal while there is no controller, and `script.rs` asks again after `DateUnchecked` | Justified: such a refusal could be of a right key. The replacements are stricter. A refusal must come 300 ms after the controller is back, not 4 s, one reading does not serve a later key, and the case in which no member's clock jumps is new. Asking again is bounded as before |
| The stores' rig checks answers in spans that were given up; `ageing` bounds the busiest store; a failing store gets no copies; a failed merge must leave its files alone | Stricter, with the same limits and seeds |
| New tests of read errors restart any store that has stopped by itself | **Tightened.** They excused a stop for any reason, and now only one for a read error |

**Slow stores showed a defect, and one seed still fails.** With 600 µs for each key, the audits of seeds 258, 449, 575 and 942 were never answered. A cache
server hedged their read of 600 to 2,300 keys again and again, and stores read every copy, even 3 s past its deadline. The system was changed and the test was not.
Stores now drop such reads, each hedge waits until the read's age has doubled, and a live relay gets 1 ms more for each key. Of seeds 0 to 2,499, only 258 then fails.
There one store needs 365 ms for an audit that has 700 in all, and each try waits behind the reads of the one before, which nothing cancels.

## A sixth review: the cost of a key

This covers four changes up to `d1abb00`, by someone who wrote none of them. One was eased, and is not restored.

| Change | Verdict |
|---|---|
| Stores pay for relays' pushes again (`247b32e`) | Stricter. In a replay pushes take their time, and no function shares the inspector's flow |
| Five tests were tightened (`95be0b8`) | Each is stricter than before, with the same workload. The flood of a dear function is still allowed 21 ms for a goal of 20 |
| `a_gateway_that_is_short_names_itself_more_often_than_others` is gone | Justified. The same scenario must now name the gateway in 90% of refusals, not 50, and does in 97% or more. Without `OwnTurns` the tests of the relay and the cache server fail |
| A simulated key costs 30 µs, not 600, after seeds failed (`af6d190`) | **Eased, and it hides a defect.** 600 asks too much of some seeds, but 30 is not as strict |

**Seed 258 was a wrong test.** Its turns take up to 1.5 ms, so a key costs a store about 1 ms. The audit's first try, with no earlier one to wait behind, spends 107 ms on
small reads and then 654 ms on the 664 keys that one store gets. That is over its 700 ms. The 365 ms above leaves the turns out, and cancelling earlier tries would not save this seed.

**But 30 µs no longer finds the collapse that 600 did.** These are the failures with every seed charged, not one in four:

| A key costs | Seeds 0 to 599, without the three fixes | The same, with them | Seeds 600 to 2,999, with them |
|--:|---|---|---|
| 30 µs | None | Not run | Not run |
| 300 µs | 575 | None | None |
| 600 µs | 138, 152, 258, 449, 575 | 258, 328 | Not run |

Without the fixes seed 942 also fails at 300 and 600, and passes at 30. With the two fixes to hedging taken out, every test of the simulation, the gateway, the relay and the
cache server passes, so nothing guards them. 300 µs would.

**Some of the collapse remains, as seed 328 shows.** In its last 10 s, 37 tries of audits missed 36,135 keys. The cache server asked relays for 120,403, and those asked four stores for
130,829, which is about three times what they can read. Reads took up to their whole 3 s, so no try with 700 ms was answered. A cache server's hedges have no budget, and a read goes on,
and is hedged, after every request that wanted it has ended. No answer was wrong. This was not tried on real processes, where a key costs far less.

## A seventh review: an outrun relay

This covers the changes up to `f0ff074`, by someone who wrote none of them.

| Change | Verdict |
|---|---|
| The store's test reads have 40 s and not 3, after a test failed (`e63773a`) | Justified. The test moves the clock on by 27 s in the middle of a read, which a store must now drop. No assertion changed, and deadlines have their own test |
| The unit test of a stutter has rising transits, not falling ones (`f0ff074`) | Stricter. The old one ended on its least transit, so it passed with no interval. Worked through by a model of `Transit`, the new one fails with 10 ms or less |
| `a_node_that_stutters_is_not_taken_for_a_queue` is gone (`f0ff074`) | **Not needed.** It did not guard the interval, but it passed, and the unit test does not show that a whole cluster refuses nothing while storage stutters |
| The new `misses_do_not_keep_waiting_for_a_relay_that_others_outrun` got 300 ms for its first guess of 150, and one slow relay in each zone for both of one zone's | **Fitted to the code, in both its limit and its workload.** No promise or older test is eased, and it does guard the fix: p99s by second are 139 to 267 ms, and 509 to 717 without it. But 150 ms is not met, and by its author's account the fix gains little when both of a zone's relays are slow, which no scenario covers |
| A simulated key costs 300 µs (`e02f85a`) | Stricter, and what the sixth review asked for |

## An eighth review: misses straight from the stores

This covers every existing test that was changed from `4c0818a` to `4094c78`, by someone who wrote none of the changes. One replacement was weaker than it looked, and two limits were looser than they needed to be.

| Change | Verdict |
|---|---|
| `a_refusal_names_the_relay_that_is_short` became `a_relay_that_is_short_causes_no_refusal` (`283a4cc`) | The old test had to go, as no read queues at a relay. **The new one was weaker, and is mended.** Its load fell from 3,500 pages a second to 1,300, and none of them needed to be cached, so it still passed with one request to watch for each read. `caches_fill_while_a_relay_is_short` then has 1,900 refusals a second. The old load is back too, and its refusals must name a store |
| A slow relay may delay pages by 50 ms and not 300, after a first try of 20 failed | Stricter than before, with the same workload, but **the limit for reads is missed**: p99s by second are 27 to 35 ms. A request whose floor is above its cache's frontier waits two ticks for it. **Tightened** to those and the limit for reads, which is 40 ms |
| The new `a_deaf_relay_is_left` | It fails if a relay is never left for deafness. It had no limit on time, though the defect that it stands for was a delay. **Tightened** to the limit for reads; the p99 is 15 ms at most |
| Two cases in the runtime's `limits.rs` call `JSON.stringify` and no longer return their values (`9f69914`) | As strict. Both still exhaust the engine's memory and stack. Returning them is tested too, with the same limits and bystanders, and now meets the limits on a result's size and depth |
| `the_fleet_follows_the_load_from_zero_and_back` has loads of 0.1, 1.3 and 0.2 cores, not 0.5, 5 and 1 (`cbb42c0`) | Justified. The scaler now keeps room for eight times the load, so the old loads would not test one executor or a count below the cores. The times are the same, and 7 to 12 became exactly 11. That half a core needs only one executor is given up on purpose |
| The overload rig's keys and nonces are those of a call's first attempt | The same for every older scenario, as none of them retries |
| Stores fold by a schedule, and draw nothing at random | The simulation's seeds mean other runs. Its folds still fall anywhere, since clocks, ticks and memory vary |
| The rigs of the gateway, the stores, the simulation and the benchmark | They follow new signatures and settings, with the same values. No test was deleted or ignored |

**Seed 328, from the sixth review, still fails if every key costs 600 µs**, as does 649, of seeds 0 to 1,199. Little of the collapse is left: in its last 10 s, 36 tries missed 21,470 keys
and stores were asked for 32,074, which is 1.5 times as many and not 3.6. A read still goes on after every request that wanted it has ended.

## A ninth review: the eighth's own changes

This covers `ac7b337`, and every commit from `ecf4b76` to `49931e9`, by someone who wrote none of them. **Nothing was eased.**

| Change | Verdict |
|---|---|
| `a_relay_that_is_short_causes_no_refusal` takes its costs from `slow_watches` | The same costs, load and limit |
| The new `caches_fill_while_a_relay_is_short` | Stricter, and the claim for it holds. With one request to watch for each read it has over 1,800 refusals a second, while the test above still passes. Its first second has no limit on time, but must have no refusal |
| The new `a_refusal_names_the_store_even_if_relays_are_short_too` | It has the load, the costs and the 90% of the test that `283a4cc` removed. Only the role that must be named differs, as no read queues at a relay |
| A slow relay is allowed the limit for reads and two ticks | Stricter: 40 ms for 50, with the same workload. It is still fitted to the code, and says so. The limit would grow with the default tick |
| A deaf relay is held to `assert_within_limits` | Stricter. That includes the old `assert_all_answered`, over the same span |
| The three tests of rings are gone (`fccedba`) | Deleted with what they tested. The tests of links still cover a peer on the same machine, with the same sizes |
| The other commits | They add tests, and change no existing one |

`scripts/overload` has pinned its drivers' threads since `182e2b5`, and grown HAProxy's table of descriptors since `db5f3c9`. It judges no limits, but its
figures from before and after differ in the drivers as well as in Hence.

## Damage to a file that was not yet committed

`rows_that_no_store_could_read_for_a_while_come_back_with_the_writes_since` failed once: two stores found the damage, and the third did not. **The test was wrong.** It stopped the
stores as soon as the value showed in their files, which is before a fold is committed. The last store then removed that file at its start, as it should, replayed the
ledger, and repaired the others. So the key was never lost.

| With each sync of a store's data file delayed by 400 ms | Before | After |
|---|---|---|
| That test | Failed 3 runs of 3, in the same way. Every store had the right value afterwards | Passed 4 of 4 |
| `the_spans_of_files_that_do_not_open_are_not_given_up_unasked` | Failed 3 of 3. Nothing was given up | Passed 4 of 4 |

`with_victim` now makes a second write, and waits for that to show too. A store runs one fold at a time, so the first is then committed. No fault, assertion or limit changed.
`a_flipped_bit_on_each_of_three_stores_is_repaired_where_it_is` waits likewise, since it could have passed with only two stores damaged.

Someone who did not write that change read it, and found it as strict: it only makes sure that the damage is done to a file that counts.

## Executors that had yet to be spread

`a_function_that_breaks_a_limit_harms_no_other` failed once, at 9d553d0 on a host with a load of over 100: two of its three executors had been replaced at about the
same moment. No log said why, so an agent now logs how each executor ends. It then passed 68 times on starved cores, and 285 calls that broke limits beside 15,000 writes ended no executor.

Pausing two agents for 1.5 s as the app is scaled also replaces two of three, on b050f8b too: all three executors start on one machine, and two are then moved, as they should be.
So the test noted its executors too early, as soon as there were three. `Cluster::serving` now waits until there is one in each zone. No assertion, limit or load changed.

Someone who did not write that change read it, and found it as strict. **But the cause of the failure is not established:** that run kept the executor with the highest pid, and
the experiment keeps the lowest. Moves in the middle of the test may fit better, so it could fail again.

## Four that were still looser than at first

| Test | Now |
|---|---|
| `read_errors_on_every_store_cost_nothing_once_they_have_passed` had 6 seeds, not 12 | **Restored.** All 12 pass, with no change to the system |
| The simulation excused a halt after a read error, or after any damage | **Narrowed.** Damage excuses none. A read error excuses only a store that cannot open its disk while the errors still last. With no excuse, 3 of about 13,000 seeds failed, and the two that were traced did so in that way: such a store stops after `--repair-after-s` on purpose, so that it is replaced |
| A simulated key cost 300 µs, not 600 | **Restored, but for long runs at the shortest request limit**, where the first form was wrong: see below |
| With `--recover-after-s`, only one machine may lose both a log's end and its watermark | **Not restored: the first form was wrong.** See below |

**The cost of a key.** With 600 µs in every seed that charges for keys, 2 of 4,000 failed, 5102341 and 5103462. Both have a request limit of 700 ms and the slowest turns, at which a key costs a store
1 ms in all. In the second an audit needs 689 keys from one store, and three idle stores took 669 to 684 ms each over them, after the audit's earlier reads. The first needs up to 736 from one. No try can be
answered, whatever is hedged or cancelled, and the cache is too small to keep the keys for the next. So keys cost 300 µs where the limit is 700 ms and the run is as long as those two were, with four rounds or a trial. Otherwise they cost 600.

A fetch still outlives the request that began it, by up to 3 s. That is on purpose: it fills the cache, so that a retry is answered where the first try ran out of time.

**Two machines that lose a log's end without a trace.** Take a ledger whose members have all restarted, one of them for good. In one run a batch was saved, and both other disks then lost it, with the watermarks that
named it. In another the power failed before the batch reached either. The two disks can hold the same bytes in both runs, since a watermark is not synced and may be missing or torn after any crash. The setting exists to
go on in the second run, so it must in the first. That is three harmed machines, and the guarantees have excepted it since before the test was written. Without the setting, every victim gets all damage.

**Someone who wrote none of these checked them.** The lower cost of a key had covered every seed with the shortest limit, and was narrowed as above. All four halts that had failed a seed were of stores that had not
opened since their start. A store opens and halts within one turn, so the excuse cannot outlast the errors. The argument about `--recover-after-s` holds. To know a part of a record by its stamp only adds records that must be there.

**Rules that no seed needs.** Each was taken out, and a scripted test then failed:

| Rule | Test |
|---|---|
| 20 | `the_last_copy_never_passes_for_a_shorter_log`, `logs_that_do_not_decode_are_kept_and_the_ledger_waits` |
| 22 | `rule_22_a_wiped_disk_is_not_one_of_the_two` |
| 8, each of the ledger's two places alone | `rule_8_a_remove_that_saw_references_on_a_very_old_snapshot_runs_again` |
| 9, trimming by the slowest replica | `rule_9_trimming_waits_for_the_slowest_replica`, which is new |

## The losses series, and a lost table's helper

This covers changes up to `d37cfbe`, by someone who wrote none of them. It is by their differences: no seed was run again. **One was eased, and the model now expects two faults.**

| Change | Verdict |
|---|---|
| A key costs 300 µs only in long runs at the shortest limit (`fe1ddde`) | Stricter than what it replaced, with the same draws. It can hide only a late answer, and [such a stall](../bugs/retries-starve-a-large-read.md) still shows |
| `rule_177_a_cache_keeps_nothing…` waits 500 ms before it reads (`9493f1e`) | Justified. Rule 178 feeds no cache until its relay has the map, so the old form asked for what is now unsafe. The assertions are the same, and the row must be cached for the last to count. A fill just after the reset has its own test in the cache |
| A ledger's loss comes with damaged rows in one case of four (`b821eb3`) | New faults, but **eased for those cases**. They note no surviving copies for any id, where only the damaged ids needed the excuse. So a recovery that gave up more than it had to would pass there. The other three in four still check it. Since restored, by the true state of each disk |
| Destroyed stores need not return, as with `--without-down-stores` (`b821eb3`) | Sound for data: only destroyed nodes are passed over, and the check of copies stands. A little looser for progress: rows may now be given up as soon as the stores are back, so it no longer shows that their return alone is enough |
| The model: a discard drops what a ledger had lost (`b821eb3`), and so may a sound key of a salvaged id (`c32a9ce`) | The old model asked for records that no replay can have, and the new one covers only lost records in those spans. But **these are writes that the first recovery had kept**, and the guide says that sound keys stay. Now [a known issue](../bugs/discard-after-a-ledger-loss.md) |
| The model: a discard passes over an import whose record is lost (`b76a5c7`) | Right if the stores lost the import too. It does not ask whether they did, so **it accepts the return of writes that a kept import had replaced**. The guide promised otherwise, so there the old model was right. Since fixed, and restored |
| The model: a repeat of an import bounds neither a salvage (`fa6bd5b`) nor a discard that meets the first record (`e78bb32`) | Stricter: more writes must be kept. It still expects the loss where the first record is trimmed, which is a known issue with its own test |
| A key that reuses a lost receipt's may get 410 (`7ba313f`) | Justified. It is as old as the key that it reuses, and nothing is applied |
| The helper of the lost tables' tests (`1feec44`, `5de918f`, `fee64bd`) | As strict. The ids have other names, but as many, still different on each store, with the same wait and assertions. The large table now has a list of ids, as new tables do, and the old form stays as a known issue. `604b741` only adds a test |

The last fixes were read too.

| Rule | Found |
|---|---|
| 178 | A cache and a relay that [both lack the map](../bugs/cache-outlasts-a-hole.md) pass it. By reading, and since reproduced |
| 179 | Nothing |
| 205 | [One timer serves the whole store](../bugs/crowded-store-drops-sound-rows.md). By reading, and since reproduced |
| 206 (`2f61591`) | It [fails if the epoch's file is damaged too](../bugs/receipts-made-from-a-hole.md). Reproduced, and since fixed |

## The simulation's check of sound keys

This covers `6b04ebd` and `b2e2a68`, by someone who wrote neither.

| Change | Verdict |
|---|---|
| It skips ids whose sound keys no one store has | **Eased, to pass over a bug.** That is [fixed](../bugs/salvage-picks-the-worse-store.md), and the check restored |
| It skips the sound keys of an id that another replica has whole | **Eased, to pass over a bug**, which was then open, and has [since been fixed](../bugs/salvage-picks-the-worse-store.md). It hides only records that a ledger has lost, as the whole replica's copy is still checked |
| A lost table or piece of index counts as damage to its whole span | It matches the guide, and the command refuses there without its flag. It does accept the loss of a register whose newest value lies above that table |
| An import's record can be lost with ledger 0's others | Right: that ledger saves it |

The second of those has [since been fixed](../bugs/salvage-picks-the-worse-store.md), and the check restored. Someone else then read the changes that came with rules 214 to 216.

| Change | Verdict |
|---|---|
| The inspector asks for 600 keys at a time | As strict. Every key is still asked of every replica at one snapshot. The burst was the inspector's own, and no client's |
| The simulated operator also recovers a range whose last replica never folded | Justified: such a range waits for an operator by design, and what is given up is still held against every disk |
| The model picks a salvage's source for each key | Needed, as keys now come from different stores. The check of surviving copies rejects a poorer source |
| Two known issues became ordinary tests, and the scripted controller takes any answers | The same assertions, and one has more seeds |

A third reader judged those that came with rules 217 to 219.

| Change | Verdict |
|---|---|
| The test of sound keys with more of a loss salvages before it reads | Justified: `hence ledger recover` does so too, and the test asserts the two conditions on which it does. It keeps its assertion, and has more |
| The simulation lists a disk's sound keys without writing them | The same keys, by the same two steps. It judges more of them than it did |
| Two tests share one filter of messages | The same filter |

## A retry's token, the check's own copy, and a ledger that moves

Each was read, and tried with planted faults where it says so, by someone who had not written it.

| Change | Verdict |
|---|---|
| [The model holds a run to its own send's token](../bugs/model-joins-a-retrys-tokens.md) | The old model was wrong. With three planted faults both caught the same seeds: 18, 12 and 4 of 200 |
| [The check copies back only what a node changed](../bugs/check-times-its-own-copy.md) | It did time its own copy, though the 12.6 s were never repeated. All seven folders were the same byte for byte. The run that failed still counts as failed |
| [The simulation lets `verify` try again for a member that joined meanwhile](../bugs/simulation-verifies-during-a-move.md) | The old check was wrong. Three planted faults were caught on the same seeds, 68, 73 and 67 of 100. It is looser in one way: a newcomer that is only 5 s late was caught 39 times, and before 41 |
| Known issues that became the tests of rules 280, 300, 301, 310 and 311 | As strict, by reading. That of an abort with a slow clock is gone, as its case now needs a false `--not-restored` |
