# The test command and the outside cases, after the speed work

The host was crowded throughout, at a load of 60 to 250 on 32 cores.

| Commit | What failed | Cause |
|---|---|---|
| 4d4c35fc | Two tests of a backup after its cluster has gone back | [A folder that was put back passed for a copy](../bugs/copy-takes-the-backup.md). Fixed by 9b8e2cdb |
| | `a_local_cluster_is_closed_to_other_users…` | A new lock file was not among those that are closed. Fixed there too |
| | `so_is_a_change_to_any_built_in` | It counts what a memo's `ctx` lacks, and `schedule` was new |
| | `emptied_machines_with_every_role…` | A controller that had joined a restored registry ran on outside the newest map, unless another node had its id. Fixed by ae6fd646. The test meets that only by chance |
| ae6fd646 | `weeks_of_writes_wear_nothing_out` | Stores were 1% over its bound on memory, and tables' footers held spare room. Fixed by 9580e813 |
| | Seed 216 | During a deploy, two attempts moved each other between two computed guards until a 422 was saved. [Fixed](../bugs/attempts-move-each-other-on.md) by 4fb3cf88 |
| | Seed 927 | See below |
| a07ffb3b | `a_backup_that_cannot_give_every_write…` | Going by the logs, the test went on when two stores had found their damage, and the third then reported before it had. It now waits for all three |
| 272bf56e | `a_lost_id_and_then_a_lost_ledger…` | `hence node start` found a port in use for half a second after its node was killed. The dying process is the likely holder, which was not seen. It now waits 5 s |
| 05edeb90 | `a_date_at_which_the_folder_was_away…` | [Traced later](../bugs/restore-ends-before-it-begins.md). The restored cluster never served. Every 10 s each store logged that the ledgers no longer have what it lacks |

## Seed 927

Three controllers restarted after their clocks had gone back, and were admitted. A fourth joined the map, and never ran. Then a message from a dead process arrived, seconds late.
It named higher incarnations of two of the three, which therefore gave up their admission, and waited for the fourth. Calls were refused from then on. Nothing was lost, and `hence ledger recover` is made for that wait.
That code is older than the speed work. Incarnations were ordered by the wall clock, and a restart of all had forgotten the highest. They are now ordered first by the map's era, which each cold start raises.
In the seed the same message then arrives, and changes nothing. The test command runs that seed, and there is no other test of this.

## The outside cases

On a debug build of 9580e813, six at a time, 129 of 138 pass. [The same eight](test-command-and-cases-after-recovery.md) do not pass. Nor does `one_line_import_empties_every_cache`:
no cache was emptied, but 2,016 requests were refused or lost.

## What an independent check of the last changes left open

- A store that has just started may report a copy as whole until it has read the damaged block. `hence storage recover` then finds nothing to repair. The test that met this now waits, and none pins it.
- A test of scaling is weaker since 6812aefd: it allows 5 s for eight executors, and not 600 ms.
- Builds from a456fc58 until 694c1ac2 named the receipts of computed guards differently. None was released, and a retry across an upgrade from one could apply twice.
