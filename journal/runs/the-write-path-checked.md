# An independent check of added ledgers, erasing and sending

It read the changes to the write path from 03ac5f14 to f7d4be94, and tried them on real processes and in the simulation. **It found no lost write, repeated write, broken guard or wrong answer, and no erased data came back.**

## What it fixed

Each now has a scripted test that fails without its fix.

| Seed | What happened | Cause | Now |
|---|---|---|---|
| `--focus growth` 860021, at f0dff423 | The cluster waited for `hence ledger recover`, though `--recover-after-s` was set | All of an added ledger's members stopped before its first batch, one for good. The others had no reservation, so their disks passed for old ones | Its founder gives them one first (rule 120) |
| `--focus sends` 860109, at f0dff423 | Six seconds without its storage left a gap in a backup | Cluster time caught up by 29 s meanwhile, which used up the 30 s that the backup has under a short `--purge-after-s` | Nothing goes for its age for 30 s after a jump (rule 860) |
| `--focus growth` 860002, at ce816198 with those two fixes | A call had no answer in 10 s, while its executor could not reach the leader of its key's old ledger | A detour that brought `Moved` was not remembered, so each attempt first waited a second for that leader | It is remembered like any other |

The third seed fails without its fix and passes with it, in one build. The first two were not run again on their own commit, and seeds shift with the code.

Two more ways to repeat or lose a write had been found by reasoning, by the author of the growth. Neither was played through to a wrong answer. Each is closed, with a test of its first step.

| The way | Now |
|---|---|
| Every copy of the map goes back, and no node had yet written the epoch that lists the new counts. A forced recovery would forget the added ledgers | A member waits for its disk when it enters such an epoch |
| A key whose receipt a much older release gave up goes straight to its new ledger, which takes it for new | The cutover's dates cover those losses, so the old ledger is asked |

## On real processes

A script of the check's own ran 21 clients on two cores, at a few hundred calls a second. It is not in the repository. They checked:

- every read of seven kinds of key against a model, with clears, pages in reverse, `below`, `keep`, memos and callees on other executors;
- that a counter, a set, a map and a feed which are added to and cleared together always agree, also in memos;
- that guarded tickets have no gap or repeat, and that twins and late retries get the first outcome, with plain keys and UUIDv7s from 20 s behind to 4 s ahead;
- that jobs, responses to `ctx.send` and expiries each count once.

The first three runs ended with `verify`, both exports, `backup verify`, a restore on fewer nodes, the same checks there, and one more growth.

| Run | Result |
|---|---|
| A folder of 282b1eab grows from 1 ledger to 10, twice by two commands at once, while nodes are paused or killed | Failed by the script's mistake: it called `clear` on the old build, and those 422s used up its log of complaints |
| The same, mended, at ce816198 | 23,883 answers, all right |
| 2 ledgers to 12, with two shards. During each growth every process is killed, or a ledger's node returns on an empty disk, or all controllers pause as one dies, or a node is added and another drained | 27,845 answers, all right. The growth's command failed while no controller ran, and was given again |
| Six of Murmurline's accounts, each with 4,000 posts and 1,200 follows, are deleted while they post, a ledger is added and a node dies | No text of theirs was left, and every reply by another was. A first run wrongly counted replies to deleted posts as errors, as end users are not told the message |
| 60 ids in eight families, of up to 8,000 elements, are cleared or expire, with `--purge-after-s 20` | No file had them in plain text 25 s later. Expiries that were exported ran in the app that imported them |
| `hence each` over 8,500 ids, and 500 that were cleared, through deaths, a growth, a deploy, a rollback and a restart | Once for each, and never for a cleared one |
| Sends and expiries from remote callees, queries, callees that throw, and an app that was deleted and deployed again | As documented |
| 300 sends at once, each answered with 1 MiB | `then` ran 300 times. But with random bytes the receiver got 454 requests, and other calls waited up to 5 s, as two cores were too few |

About 570 runs of unused seeds of `--focus growth`, 150 of `sends` and 120 of `clears` had only the three failures above. Each series was stopped by a time limit.
Imports, repairs, old disk images and a registry that goes back were tried across a growth only in the simulation, and `onlySeen` beside a clear was not tried on real processes.

## Tests that were changed

| Change | As strict? |
|---|---|
| 08820367: the imported timer's test waits for two runs; a gateway's test sends a job in place of a timer | Yes. It no longer bounds the wait at 3 s, but the bug's was an hour |
| ad25128e, 1adc7eb2: the random models draw clears and pages in reverse; a max with no ops is absent | Yes |
| c4108750: stored jobs are counted apart from sends and expiries; a restore keeps what the outside has had | Yes |
| 3d3b335b, 9e9c8b96: new fields in messages, the cache of manifests, and the wait for cutovers | Yes |
| 5c2e01ea: `hence-check` has a timer | Nearly. It writes every 7 s even in a lull, so a leader that is stranded while idle may rarely have a record in flight |
| ce816198: a memo's `ctx` lacks five members | Yes |
| ef8b66c3: the expected failure for timed jobs under clocks that disagree was removed | **No.** That bug is open, and has no test. It needs a scripted one, as a seed drifts |

2a311121 made `ledgers_that_share_nodes_do_not_chase_each_other_off_them` fail, with or without the fixes above. f7d4be94 mended that in the ledger, and left the test as it was.
