# Long runs of the simulation

The runs since backups and admission are [on a page of their own](seeds-and-cost-of-recovery.md), and so are [the latest](final-seeds-and-scale.md).

## With real losses

Each run of unused seeds also had a tenth as many with `--focus caches`, of which none failed. Those marked * were of work in progress on top of that commit.

| Commit | Seeds | From | Failed |
|---|--:|--:|---|
| 53b0e3c | 5,000 | 5030000 | None |
| 53b0e3c*, with every key at 600 µs | 4,000 | 5100000 | 2: [audits that no store could answer in time](changed-fault-tests.md#four-that-were-still-looser-than-at-first) |
| Just before fd32f70* | 3,000 | 5200000 | None |
| c2b5a63 | 1,800 | 5300000 | None |
| fe8c3b2 | 2,700 | 5302000 | 2: [410s after a recovery that lost nothing](../bugs/stalls-around-losses.md), and a store that rightly stopped |
| Just before d62b9a6* | 1,800 | 5305000 | 2: stores that rightly stopped (d328145) |
| 72d0a22, with no seeds for caches | 1,500 | 5400000 | None |
| fd32f70, and again 3fb9529 | 2,000 | 0 | None |
| Just after 7fee5a2* | 2,000 | 0 | 1: [**two ranges were lost**](../bugs/crowded-store-drops-sound-rows.md) |
| Eight builds, from 72d0a22 to b7bf7b6 | 14,400: the first 800 of each thousand | 6000000 | 1, since fixed: [an audit that retries kept from an answer](../bugs/retries-starve-a-large-read.md) |
| b7bf7b6, and again 2f61591 | 2,000 | 0 | None |
| 8813138, with no seeds for caches | 6,000 | 9000000 | None |
| f39f1b1, with no seeds for caches | 12,000 | 9400000 | None |
| b15e27d, and again f39f1b1 | 2,000 | 0 | None |
| cf182cc, with 200 seeds for caches | 2,000 | 0 | None |
| cf182cc, with no seeds for caches | 8,000 | 10600000 | 1: in 10602527 [the model held a retry to another send's token](../bugs/model-joins-a-retrys-tokens.md) |

In the next runs, each whole ten thousand was 8,000 plain seeds, 1,500 for losses and 500 for caches. Each run was stopped when the code changed, or time ran out.
At each commit, seeds 0 to 1999 and 200 for caches passed too.

| Commit | Seeds | From | Failed |
|---|--:|--:|---|
| 742c68c | 13,600 | 11000000 | 1: in 11007828 [`verify` ran as a ledger moved](../bugs/simulation-verifies-during-a-move.md), and the check was wrong |
| 1bd769f | 6,100 | 13000000 | None |
| f69ce4a | 18,000 | 14000000 | None |
| c746db1 | 22,000 | 15000000 | 1: in 15005882 [a slow store kept its reads](../bugs/slow-store-keeps-its-reads.md), which is open |

The new series `--focus losses` ran about 8,000 seeds, as it was being written. It found [a recovery that stamped into the past](../bugs/recovery-stamps-into-the-past.md),
[a replica that gave itself up](../bugs/copied-rows-claim-later-records.md), [caches and memos that outlasted a loss](../bugs/cache-outlasts-a-hole.md) and [three stalls](../bugs/stalls-around-losses.md).
Its other failures were its own: it had not allowed for keys whose receipts were lost, for repeats of an import's record, or for a range that waits for a better replica.

At 72d0a22, 2 of 1,500 of its seeds from 5400000 failed. One was the memo. In the other the model was wrong: a salvaged key rightly kept a write from between an import's record and its repeat.

The builds from 72d0a22 to b7bf7b6 also ran 6,800 of its seeds, the first 400 of each thousand from 6000000. From 6009000 on, a ledger's loss could come with damaged rows. Eight failed:

| Seeds | Cause |
|---|---|
| 6000078 | [A memo that outlasted a loss](../bugs/cache-outlasts-a-hole.md), as a replay at 72d0a22 has since shown. One request read a counter as 68,629 through a memo from before the loss, and as 67,456 directly, which was right. 721ccfc fixed that |
| 6001011 | [A leaving replica dropped the best rows](../bugs/leaving-replica-drops-the-best-rows.md) |
| 6015140 | [Receipts were made from a hole](../bugs/receipts-made-from-a-hole.md) |
| 6015293 | [A salvage that found damage was waited for in vain](../bugs/salvage-finds-damage.md) |
| 6001222 | [Fixed](../bugs/tiny-ranges-from-a-slow-store.md): 1,010 tiny ranges, eight at a time from a store that still took 200 ms a turn, were not copied in 30 s |
| 6008112 | A range needed `hence storage recover`, which the simulation did not yet run there |
| 6009000, 6014125 | The model was wrong about salvaged keys' lost records, and about an import whose record was lost. Both pass now |

The model was then made strict again, and what is given up is now held against every disk, key by key. Four builds from c2581a6 on ran 6,550 seeds from 9100000:

| Seeds | Cause |
|---|---|
| 9100434 and three more | [A salvage picked the worse store](../bugs/salvage-picks-the-worse-store.md) |
| 9100859, 9100940 | [An id's keys all came from one store](../bugs/salvage-picks-the-worse-store.md). Since fixed, and judged again |
| 9103449, 9103666 | [A whole replica was preferred](../bugs/salvage-picks-the-worse-store.md) to sound keys with more of a loss. Since fixed, and judged again |
| 9103508, 9103994, 9104450 | Sound rows in the span of a lost table or piece of index, which the guide says that the flag erases. The check now takes that span for damaged |
| 9105213 | [Rows went past a loss unlisted](../bugs/reread-past-an-unsettled-hole.md) |
| 9104848 | The model did not know that an import's record can be lost like any other of its ledger's |
| 9101282 | The inspector asked one store for 900 keys at once, and the last few waited for its disk for over their 30 ms. It now asks for 600 at a time, and with that alone the seed passes at c2581a6 |
| 9103349 | An audit got no answer. [Retries starved a large read](../bugs/retries-starve-a-large-read.md): stores were still being asked at snapshots 3 s old. With that fix alone the run is the same until 26 s, after the recovery, and passes |

Four builds from 24823f8 on ran 5,300 seeds from 9200000, all but the first 600 with [keys gathered from every store](../bugs/salvage-picks-the-worse-store.md) and judged so:

| Seeds | Cause |
|---|---|
| 9201596 | A range's last replica had yet to make its first fold when its ledger was lost. The stores rightly waited for `hence storage recover`, which the simulation did not run there. Now it does |
| 9203010 | [A sound tombstone was given up](../bugs/recover-undoes-a-lost-delete.md) |

At cf182cc, 2,000 of its seeds from 10500000 all passed.

The series is young, so only its first six seeds are in `scripts/test`.

## After the reviews of b050f8b

The fixes for what those reviews found brought new failures, about one seed in 400 at first. These runs are far shorter than those below, and so
say little of anything rarer than one in a few thousand.

| Commit | Seeds | From | Failed |
|---|--:|--:|---|
| 89b239c | 4,000 | 5000000 | 9: six [stalls after a recovery](../bugs/stalls-after-recovery.md), a [false report of damage](../bugs/scrub-blames-a-new-label.md), and two 410s after a recovery that had lost nothing (bdb3d2f) |
| 8be524a, with the first fixes | 1,281, then stopped | 5004000 | 1: copied rows claimed records that they lacked (858d515) |
| 822b832, with those of 917cb58 | 2,000 | 5010000 | None |
| The same | 2,070, then stopped | 5012000 | 1: new nodes were taken for emptied ones (ad856e7) |
| Just before 858d515, with its fix | 2,942, then stopped | 5020000 | 1: the same |
| b733424 | 2,000, and 200 with `--focus caches` | 0 | None |

Each seed that failed passes with the fixes, though they may have changed its course. Three of the six stalls (5003174, 5003425, 5003718) and the two 410s
were not traced: they only showed in the same way as others that were.

## Since the rebuild

Every run used seeds that no earlier run had. Each failure was fixed before the next run, and its seed was replayed with the fix.

| Commit | Seeds | From | Failed |
|---|--:|--:|---|
| 320d303 | 24,000 | 40000000 | 3: reads stalled on full disks, and tiny ranges were repaired too slowly (8120af1) |
| 13c169d | 24,000 | 41000000 | 5: **a published record was lost** with `--recover-after-s` and two disks rolled back (acbcedf); an idle executor refused work for ever (f146b58) |
| e3ca235 | 48,000 | 42000000 | 7: a slow cache server kept its executors (f9e52d6); repair of tiny ranges again (e86e3f4); two mistakes of the simulation's own (0253bbf, 7595bfa) |
| 99c699e | 52,000 | 43000000 | 2: a shard went by default settings until a relay answered (3edec2d); the simulated operator used a dead connection (af9f1f8) |
| af9f1f8 | 52,000 | 44000000 | None |
| 2a57c0c | 50,000 | 45000000 | 1: an agent that was removed from the map stopped tending its executors (ca8cceb) |
| ca8cceb | 50,000 | 46000000 | 1: a leader that had just thawed called good keys early (6c8ca2c) |
| 6c8ca2c | 50,000 | 47000000 | None |
| d1abb00 | 38,794, then stopped | 31000000 | 1: a cache waited too long for a relay that was slow but ticked (919d538) |
| e02f85a | 50,000 | 33000000 | None |
| 4094c78 | 15,000 | 34000000 | None |
| ecf4b76 | 8,000 | 34015000 | None |
| 05e4a60 | 34,000 | 35000000 | None |

The three changes to the simulation itself were each reviewed by someone who had not written them. The fixes in 3edec2d and ca8cceb have only their seeds as tests, and the
second changes its seed's course before the fault that had shown it. It [has since been replaced](../second-readings.md#three-late-changes), with tests.

## Removing each rule

At ac7b337, the first seed that fails without a rule and passes with it, as rule: seed.

1: 7, 2: 10, 3: 28, 4: 213, 5: 530, 6: 164, 7: 28, 8: 0, 9: 0, 10: 0, 11: 1, 12: 0, 13: 0, 14: 0, 15: 0, 16: 28, 17: 0, 18: 0, 19: 2, 23: 1, 26: 6, 33: 1012, 34: 0, 35: 0, 36: 0, 37: 0, 38: 0, 39: 0, 40: 1, 41: 3, 42: 745, 43: 1, 44: 36, 45: 0, 46: 131, 47: 6, 48: 0, 49: 11, 60: 74, 61: 15, 62: 1, 63: 29, 64: 198.

**For rules 20 and 22, a search of 3,000 seeds found none**, as a shorter one had at 99c699e. Rules 33 and 42 took 120 and 16 seeds there, so they are now tried
less often. For 42 that may be because relays push less: no row follows a fill that was too old to cache. Rules 31 and 32 are
races on real memory, which `cache/tests/stress.rs` covers, and rules 24 and 25 have no switch.

## Before the rebuild

At 474cac2, one of 8,000 seeds failed: 903211, like 1097874 below.

At eee3b45, seeds 1,000,000 to 1,199,999: **199,984 passed and 16 failed.** Those that passed had 88 million
answers and 4.9 million faults in 589 hours of simulated time. Every failure was a request with no answer in 10 s.
None was a wrong answer, but a seed ends at its first failure, so those 16 were not checked to the end.

| Seeds | What happened |
|---|---|
| 1002082, 1015849, 1021371, 1063483, 1067594, 1083571, 1107705, 1128221, 1130617, 1152471, 1183305, 1185414 | A few requests went unanswered, nine times while a role was slow. In the traces that were read, an executor stayed too long with a slow or frozen relay, or without one, having been made [more patient](../overload-on-a-fleet.md) |
| 1052793 | **Saved records were lost.** One member's log rotted, and `hence verify` passed, as it read those records from memory. Then the other two members were destroyed, and the first restarted. The ledger stopped and said so. Since 44a7898 an audit reads the files |
| 1126908, 1196707 | A ledger waited for an operator, after rot in an earlier round. Both pass at 44a7898 |
| 1097874 | A ledger needed the registry, which had stopped just after a node was slow. See [what is not promised](../../docs/guide/guarantees.md#not-promised) |

At cc71bcf, with those waits capped and the audit reading the disk, the same seeds: **199,995 passed and 5 failed.**

| Seeds | What happened |
|---|---|
| 1006376, 1100409, 1152686 | `hence verify` said that a ledger's members differed. It had tried again, and compared a late sum from the earlier try with sums of another stretch. Fixed in 25759f5 |
| 1083571 | Six requests timed out again and again while a ledger's leader was slow, as [floors outran the stores](../publishing-in-passes.md). Fixed in 1fdb98c |
| 1033042 | The registry again, as in 1097874. [Fixed](../taking-a-seal-back.md) in a38edcb |

At 25759f5, the same seeds: **199,998 passed and 2 failed**, 1083571 and 1033042 as before. Both have since been fixed. Each
stalled requests while a fault lasted, and neither gave a wrong answer up to that point.

At 72485a6, 20,000 seeds from 2000000 **all passed**, and at 6c8ef07 so did the next 7,000.

At bda286e, seeds 2,000,000 to 2,021,999: all 22,000 passed.

At 00db143, seeds 1,000,000 to 1,199,999: **199,997 passed and 3 failed**, none with a wrong answer. Both causes are fixed in 62da729.

| Seeds | What happened |
|---|---|
| 1012515, 1097255 | A gateway went from one controller to another and back, and kept the other's roster for good. So it had no live executor |
| 1148543 | An executor that could not reach a leader waited for it before every detour, so its guarded mutation lost each time |

The first fix adds a message, which changes what every seed does. So those two were also replayed with it held back until 9 s: the same
up to then, and then they recovered.

At 62da729, the same seeds: **199,999 passed and 1 failed.** In 1001934 two members of a ledger were destroyed and the third restarted,
so it rightly asked for an operator. But `hence ledger recover` then did nothing: the longest log was on a newcomer, which has no recovery of its
own. The member now fetches that tail.

At 493e477, the same seeds: **all 200,000 passed**, with 94 million answers and 4.8 million faults in 648 hours of simulated time. These
are the seeds whose failures were fixed. At the rate that they found faults, another 200,000 may well find one more.

## Up to c746db18

The last long runs before b050f8b found about one failure in 50,000 seeds, each a stall. The many fixes since then have had over 120,000 seeds, 22,000 of them on c746db18. Those
found five new faults that stalled a cluster, one false report of damage, one needless refusal and [one loss of data](../bugs/crowded-store-drops-sound-rows.md), all of which are fixed. The latest found [a slow store that kept its reads](../bugs/slow-store-keeps-its-reads.md), which is fixed too.
