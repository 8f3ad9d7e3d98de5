# The outside cases on the final code

An independent check ran the scripts that earlier reviews wrote, unchanged, and tried an upgrade and both ways of installing. None of those scripts is in the repository.
**It found no lost write, no wrong answer and no new bug.** Thirteen scripts did not pass: twelve expect what the design no longer does, and one ran short of cores.

The program was a `quick` build of 1accc627. "The release" is `scripts/release` of 650457dd, which has the same product code. Up to five clusters shared eight cores, two of which the test command also used.

| Run | Result |
|---|---|
| 138 cases of earlier bugs | **129 pass**, the seven of lost writes and wrong answers among them |
| 25 cases of older bugs | **24 pass** |
| 20 scenarios of faults and operators' work, under `hence-check`'s load and judge | **17 pass.** They had 212 faults, 729,164 operations and 215,759 acknowledged writes in all |
| Three fresh folders of 282b1eab, opened by the release | Whole |
| `scripts/demo --port 18500`, in a fresh clone of 88689bde | Passes in 11.5 minutes, of which the build took 11 on crowded cores. The console and the page answer. So does `hence call`, after the README's `cargo install` and `hence dev` |
| The release's npm package, from an empty folder | The commands of the guide to installing work, as do the README's app, both examples of the guide to testing, `tsc` and `tsx`. A package from before a8b4593c hung in the second example, which that commit fixes |
| On 69c1707e, which has the later fix to a refused write's seniority: those seven cases, 17 of clients and queues, and the scenarios `blackouts` and `monkey` | All pass |

## Scripts that expect an earlier design

Each fails only for the reason given. A copy of each, but for the memo's, was then run with the same faults and the change in the third column. Nobody else has checked those copies.

| Script | Why it fails | Its copy |
|---|---|---|
| `recover_leaves_replicas_apart` | `hence ledger recover` refuses a lost ledger | Has a backup, and restores it. `verify` passes, with **99 of 100** adds: see below |
| `recover_makes_empty_replicas` | The same | The same, with all 200 keys and 80 adds |
| `recover_strands_every_store` | The same, so reads get 503 | The same, with all 204 keys. The retry gets its first outcome. It waits 2 s for the backup before it stops |
| `recover_applies_retry_twice` | The same | The same. The retry gets its first outcome, and counts once |
| `recover_drops_later_writes` | `hence storage recover` needs a backup | Passes with one |
| `lost_id` | The same | Passes with `hence storage delete` |
| `late_edit_revives_key`, `late_edit_restores_revoked_key` | They time a freeze by text in a message, which TLS hides | Both pass, timed by the command's first message after the status |
| `memo_leaks_module_variable` | It expects a memo to see its caller's variable, or an error. The memo sees the top level as deployed, so Bob gets no secret, and not Ada's | |
| `attrition` | Everything restarts with two controllers and two members of etcd gone, so it [waits for an operator](../../docs/operate/full-restart.md#controllers), as `hence status` says | Passes with `hence ledger recover` |
| `old_registry` | It counts on a restore of etcd to undo three drains. A fourth, of six nodes, is rightly refused. The judge passes it | Passes with `hence storage fill` |
| `name_taken_back` | A replaced folder has been [refused](../../docs/operate/replacing-a-node.md) since 0c900f71. The script then kills its replacement, which leaves two storage nodes | Passes with `--take-over` |

`attrition` and `name_taken_back` never healed, so the judge failed their progress. It also failed what the first could not audit, and twelve of the second's jobs. The three that it printed had yet to finish.

The first copy failed, as it asked for all 100 adds. The last was acknowledged 0.2 s before `hence down`, and then all three of the ledger's disks were deleted. A backup is about a second behind, and stopping does not wait for it.
That is within what a restore promises, and the [guide](../../docs/operate/backups.md) now says it.

### Do the project's tests keep their faults?

All of these were read, and pass.

| Script | Test | Verdict |
|---|---|---|
| `recover_leaves_replicas_apart` | `a_ledgers_three_disks_are_lost_in_a_power_failure…` | The same disks, under load |
| `recover_makes_empty_replicas` | `a_ledgers_three_machines_are_lost_and_replaced…` | The same machines. But the script waits until stores have folded its keys, and in a run of the test none had |
| `recover_strands_every_store` | `two_disks_are_lost_and_the_third_has_a_bad_bit…` | The same, under load |
| `recover_applies_retry_twice` | `a_ledgers_three_disks_are_lost_once_the_stores_have_folded…` | **New.** The others retry too, but left to chance whether stores had folded the write |
| `recover_drops_later_writes` | `writes_since_the_damage_outlast_the_repair_of_their_id` | The same, with a counter in place of a set |
| `memo_leaks_module_variable` | `a_change_is_seen_by_its_own_call_alone` | Wider, but in the runtime alone |
| Both `late_edit_*` | `an_edit_that_comes_late_or_again…`, `an_edit_that_a_frozen_registry_makes_late…` | The same late edit of a key, on simulated controllers and not real processes |

## The case that lacked cores

`one_line_import_empties_every_cache` **failed**: no cache was emptied and no answer was wrong, but 4,919 requests were refused or lost. It gives its driver the last quarter of its cores, which were the two that the test command had filled,
and three other clusters shared the rest. That run's figures for each second were not kept, so the cause is inferred. One more run, alone on six cores, passed with none refused or lost.

## Folders of 282b1eab

That build ran its own Murmurline, and an app with every kind of family, on three ledgers. It imported 5,001 ids, one with 20,000 elements, and took 2,600 plain, guarded and barrier mutations, of which a twentieth threw.
The last were not yet folded. Under load, one folder then had `hence upgrade`, one `hence down`, and one had every process killed. The release served each within a second.

- Over 5,400 ids read as a model gave them, also through memos. About 330 pages were as before, with the old Murmurline and the new.
- Every retry got its first outcome, other arguments got 409, and the load's calls counted once each.
- Old tokens, a revoked key, concurrent versions, a taken handle, an import's name and a rollback all held.
- So did every id, receipt and page after 1,000 more mutations, two wiped nodes and a restart, and `hence verify` passed.

## Many large responses

The known issue was repeated on two crowded cores, with 300 sends that were each answered with 1 MiB of random bytes. The receiver got 414 requests, with repeats 55 to 80 s after their firsts, and another call waited 13 s. `then` ran 300 times.
Its expected failure now charges simulated executors 300 ms for each step with a body. Over five seeds 300 sends make 495 to 660 requests, and 30 make 30.
