# The manual, the changed tests and the new features, read by a newcomer

A model that had not seen Hence followed the manual, read every test that changed from 527333a6 to b5357073, and used the new features from their pages alone.
It ran development builds on shared cores, so nothing here is a measurement of speed.

**It found no lost write, no leak and no wrong answer from the platform.** A stream's reader could go stale in silence, two recipes went wrong, and two slow tests fail.

## Found

| Finding | Afterwards |
|---|---|
| A deploy raised a stream from 8 shards to 16. A running `hence changes` went on reading 8, and 93 of 200 new records had not come 12 s later. They came after its restart | Fixed in 6257a552, which refuses that deploy. The same steps then passed |
| With its clock 400 days ahead, `hence changes` exited during a deploy, and advised a flag that it lacks. `--shards 0,0` gave each change twice | Fixed there too, and tried again |
| In the recipes, one tag of 1,000 bytes failed every later copy of the scores, so the top ten stopped changing | The recipe refuses it, and is tested |
| The recipes' `deposit` took a negative amount, which overdrew an account with no guard | The same |
| `a_thousand_machines_are_within_their_budgets` fails on 5c951861: a store has 8,062 packets a second, of 8,000. The manual said 7,800 | **Open, and not traced.** The manual has the new figures, and the limit is unchanged |
| `an_evening_as_large_as_asked` fails there at 300 machines: a gateway has 70 peers, of 50. The manual said 14 | **Open.** Probes cause it: with those left out of the count, the most is 34, and the test passes. The test is unchanged |
| An export `--from` a backup, `--at` a date when nothing was being written, had a key that had expired 2 s earlier. Such a date has the cut of the last write | Left. The line has its `expires`, so an import does not revive it |

The suite leaves those two tests out, as they take minutes. Neither was run on an earlier build.

## The manual

The README's commands for a new app and the tutorial's 20 passed as typed, on 527333a6. Two printed other line numbers, as the steps were pasted with blank lines between them.
The commands for a backup to a folder passed. A bucket and a restore on many machines were not tried.

`hence restore` stopped at the old cluster's port. Worse, the page's next commands had no `--dir`, so `hence jobs --resume` went to the old cluster and reported success. The page now gives both.
The steps for adding a setting and a message were read against the code, and not carried out. They named a function that does not exist, and left out a `pub mod`.

## Changed tests

Every assertion, rule's check and long test name of 527333a6 was also looked for in the later tree, as the executor's code had moved. Only those below were gone or changed.

| Test | Verdict |
|---|---|
| `an_overload_that_all_but_stops…`, folded into `relays_that_are_all_slow…` | Stricter. It has the same load and times, and now allows no move and no miss. The other two loads allowed five moves |
| `responses_that_wait_for_http_threads…`, from 10 calls a millisecond to 20 | Sound. Its first half is stricter. Its second needed a refusal of calls that can now be served, and still fails if the lag is ignored, as the first half shows |
| `calls_that_are_sent_into_an_overload_get_429…`, once an expected failure | It asserted only that none got 504, so no answers at all would have passed. It now needs 200 or 429 for each |
| The expected failures of bursts and of stalled ledgers | Stricter: both must now pass, the first with six loads |
| The unit tests of `refusals.rs`, and two of the store | The same, with new names and types |
| `rule_673_a_call_to_6e8331e6…` | Only its name changed, as it never showed that rule |
| `hence-check` | It has a deploy and four promises more, and the same limits |
| Level 1, recorded again | Sound. 6e8331e6 has no levels, so no release has had level 1. Only the messages' fingerprint changed, and a stored map gets the new field's default |

## Three risky changes

These were read, and not put under new faults.

**`/health` passes for 1.5 s after a lease lapses.** Calls do not consult it, so it can cost time only. It had no test, and now has one, which also shows that no call starts meanwhile. It weakened a promise, and was later taken back.

**A relay replays a late cache's gap from the ledgers.** The old records can overlap the relay's own, but `catch_up` leaves out all up to the cache's frontier, so nothing counts twice.
An import, a trim or a lost history in the gap gives the replay up, and the cache starts empty. A live query's watches are sent only after `Subscribed`, so none is dropped during the wait.
One delay looks possible: a gap of over 4 million written keys does not fit in `Recent`, and would be fetched again and again until it is 30 s old.

**A cluster on one machine sends no probes.** Only `hence up` makes such a cluster, and `hence join` refuses it, so its controllers pause whenever its gateways do. `hence-check` joins its nodes, and so still probes.

## Five checks that were looser

[An earlier check](growth-and-speed-checked.md#checks-that-were-changed) left these. Each was put back and run, on 5c951861.

| Check | In its first form | Now |
|---|---|---|
| A small mutation overtakes large queries | Fails, as the simulated link empties during the probe. It passes with no probes, and with a link that takes 3 ms | Restored by its author, with a link that is held up |
| The scaling simulation's gateways, idle | All ten tests of the suite pass. At 1,000 machines a serving one has 4,518 packets, of 4,000 | Restored for the suite. The slow tests keep busy gateways |
| The store's memory | Fails by 1,806 bytes, of 1,538,576 | Left. Restoring it takes a change to the product |
| Disks from images | 2 of 200 seeds of `images` fail, 56 and 192. In both, a ledger cannot tell whether its last disk is an old copy, and asks for an operator | Left. The first form has that operator never come |
| The trial of availability, with no excuse for a late 410 | No trial failed in those seeds or in 100 others | Left. The known issue is open, so the suite would only pass by missing it |

## The new features

| Feature | Tried | Wrong |
|---|---|---|
| `hence changes` | 20,589 records against a model: values of 900 KB, odd ids, two readers on every shard, programs that fail or are killed, three deploys, clocks stepped by −20 s and an hour, and a restore | As above |
| The recipes | 7,902 steps from six sessions, with two deploys, clocks stepped by −20 s and a day, and a restore. Balances, both lists of likes, the chat's order, the unread count and the top ten were checked | As above |
| `hence export --from`, in 3 to 7 parts | 45,000 keys, compared with whole and live exports: under transfers, across a deploy, stepped clocks and a restore, and through an import. No other app's key was in one. A damaged file and ten bad commands were refused | As above |

Rankings had not landed, and were not tried.

## A second reading

Another model, which wrote none of this, read the last changes up to ea35c38a. It built nothing, and ran one small cluster.

**4e5728f6 lost an acknowledged write.** A set holds `old`, and has no date. Two slow requests begin: one adds `z`, and one gives a date 100 ms ahead.
A third begins 200 ms later, gives a date an hour ahead, and is saved first. The short date is saved next, and `Life::give` takes it for the end of an earlier life.
So the add gets 200 and is dropped, while `old` stays. [The change was taken back](../bugs/late-first-call-counts-in-the-next-window.md). That happened 3 times of 3, and `z` stayed in a run with no short date.
The rule takes a key's first date for the start of its life, but a `Life` cannot tell a new key from one that had a value and no date.

| Also read | Verdict |
|---|---|
| `began`, against the two invariants and `Change::applies_to` | Replicas agree. No release has stored the field that it replaces |
| Erasing dead values in place | No fault found. It waits for every replaced table, scrubs check only values that current rows refer to, and a file with a second name is left. A restart falls back to rewriting. No older release opens these files |
| The benchmark's audit, the tests of 429s and `/health`, the recipes' tests | As strict or stricter. The two large scaling tests still have only busy gateways |
| The four new judges of `hence-check` | They assert what they claim, but for streams: any value passes for a row that is empty and was dated in the last 30 s. None races short dates on a key that has a value |
| Rules | Each `holds` in the code has its rule, and none has gone since 527333a6 |
