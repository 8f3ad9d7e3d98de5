# Read errors, holes, and the tests that changed with them

An independent check of two claims: a read error decides nothing, and a running cluster never goes on with holes. It began at 4f734083, with a debug build on three crowded cores.

## On real processes

Three clients each wrote a register and two counters in every request, retried it until it got a 200, and read back with their tokens. Afterwards every register was read,
the counters had to equal the count of acknowledged requests, up to 300 retries had to give their first results, and `hence verify` had to pass.
A preloaded library failed reads and opens, and changed no byte. Each row is one run, unless it says otherwise.

| Fault | Writes | Result |
|---|---|---|
| Random files of ledgers and stores fail on one to all nodes, across restarts (2 runs of 70 s) | 6,466 | Whole. So was a third after the first fixes, with labels, epochs and watermarks too (3,121), and a fourth after the last (2,986) |
| On all three at a start: manifests fail, then tables do not open, then logs do not | 497 | Whole |
| On all three at a start: the label and the epoch files fail | | **[The ledger was lost](../bugs/both-copies-of-a-disks-id.md).** Whole after the fix (395 writes) |
| Power fails. One member is on an old disk, and two cannot read their logs | 513 | **[About 140 were lost, silently](../bugs/an-old-disk-outvotes-unread-logs.md).** Whole after the fix (694) |
| The same with two old disks and one that cannot be read, after a first fix | | **It went on, and stopped later as a fork.** Whole after the second fix (723), as is `ledger recover` beside a log that does not read (947) |
| `ledger recover` from an old disk that only a running cache's machine has passed | 867 | Refused. Whole once the others return |
| `ledger recover` with one member away, and one emptied or unreadable. All then return (2 runs) | 1,964 | It goes on, whole |
| `ledger recover` from an old disk that stores have passed, or from an unreadable one alone (2 runs) | 1,538 | Refused. Whole once the others return |
| 282b1eab is killed as its `ledger recover` takes effect, under `hence up` and under `hence join` (2 runs) | | **[Not refused, and all rows stranded](../bugs/upgrade-within-a-recovery.md).** After the fix: refused with no file changed, finished by 282b1eab, and then whole (2,886) |
| The same, killed a second later (2 runs) | 1,640 | Opens whole |
| The same after all disks of its ledgers were lost | | Refused unchanged. Opens and verifies once 282b1eab has finished |

The simulation passed 260 seeds after the first fixes: 120 of the usual series, 60 of `ledger-reads`, and 40 each of `lost-ledgers` and `images`. After the last fix, `ledger-reads` passed its 60 again.

One bug stays open, as a [known issue](../../docs/known-issues.md): a store forgets a prepared import whose files are missing at a start.

## Earlier checks' cases

These were run before the three fixes. Of 25 cases for stores and ledgers, 20 passed. Of 25 older cases, 24 did.

| Case that did not pass | Why | The project's test |
|---|---|---|
| `recover_leaves_replicas_apart` | `ledger recover` now refuses | `a_ledgers_three_disks_are_lost_in_a_power_failure…` |
| `recover_makes_empty_replicas` | The same | `a_ledgers_three_machines_are_lost_and_replaced…` |
| `recover_strands_every_store` | The same | `two_disks_are_lost_and_the_third_has_a_bad_bit…` |
| `recover_drops_later_writes` | `storage recover` needs a backup | `writes_since_the_damage_outlast_the_repair_of_their_id` |
| `lost_id` | The same | `an_operator_sees_what_is_lost_deletes_it_and_goes_on` |
| `late_edit_revives_key` | It could not set itself up, and cannot with a build of 282b1eab on this host either | `an_edit_that_comes_late_or_again_does_not_undo_a_later_one` |

## Tests that were changed or removed since 282b1eab

Those of functions are judged in [another check](isolated-calls.md).

| Tests | Verdict |
|---|---|
| The four of a hole in a ledger's log | **Weaker:** nothing showed that the batches after the hole are kept. Now the disk that returns lacks both neighbours |
| A recovery while no store that is up has rows (rule 302) | **The fault was gone.** It is back, as `a_recovery_from_one_disk_while_no_store_has_rows…` |
| A new cluster whose first machine has lost its disk | **The fault had changed,** to a machine with a controller alone. Both are now tested. With the old fault the cluster is founded unasked, where 282b1eab waited for an operator |
| The simulation's excuse for a token that cannot tell | **Too wide:** it took any 400. It now takes only `token_too_old` |
| Ledgers' read errors; lost disks, forks and restored registries | As strict. They expect a refusal and then every write, and `lost_ledgers.rs` has the restores |
| Stores' salvages, discards and lost tables, also end to end | Stricter: every key must come back, where some could be gone |
| About 35 in which a mock ledger announces a loss; five of caches; those of settlements | Rightly removed, as no ledger sends that message. Their faults are in `lost_ledgers.rs` and `--focus lost-ledgers`. None has a cache that runs on through a recovery from an old disk |
| Six of crowded stores | Weaker on purpose: a repair may ask for another store, and gets 15 s more. They add that no rows were dropped |
| Two of full stores whose source is lost | They read after 15 s and not 4, with no limit on copies, since a repair copies what a salvage did not. They now require the newest write |
| `--focus deletions`, and `hence-check`'s lost id and lost ledgers | All checkers now run, where three did. That no sound key is listed as lost is judged by range; `what_has_no_good_copy_is_listed…` judges it by key |
| Restores of etcd: guards, feeds, imports' names, replaced controllers | Stricter: no operator, and nothing undone |
| Seven of imports under a restored map | Rightly removed, as no store now gets such a map. Three restores remain end to end, none with a store down or emptied |
| Clones of controllers, two images, late edits | As strict, and no longer expected failures. Restarts are spaced so that the far side is admitted, which makes the test harder |
| Operators who release waiting controllers, in the simulation and `hence-check` | Needed by the design, and only where a machine is away or status advises it |
| A strict etcd in `verify_warns…`; frozen nodes in `lose_the_map`; records that only the backup saw; a retried revocation | They keep the old situation possible, or add a witness. No assertion on data is looser |
| A deploy of a new feed no longer waits for the ledgers | Sound: no earlier code can cut a new feed, and a restore no longer undoes the deploy |
| A failover now waits for the controllers' disks (rule 515); a simulated controller joins from a saved map | Both follow the product, and add a check. The first gives up failovers while most controllers' disks hang |

This check changed one test itself, `bad_sectors_are_mended_by_a_scrub…`, [with its second fix](../bugs/an-old-disk-outvotes-unread-logs.md).
A second reader judged that change. Its faults and its assertions on data are the same, but **it is weaker on progress**: it sets `--recover-after-s`, as with
default settings one log whose end cannot be read now holds up a restart of all. The old demand could be met only by letting two disks that may be old
outvote a third that may yet be read. The changelog has the cost.
