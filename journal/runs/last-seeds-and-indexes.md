# Seeds that failed once the new mechanisms were together, and a try of indexes

Each mechanism had passed its own seeds. Together, on 8cb1bf08, they failed 14 of the suite's 3,294. Later commits draw other faults from the same seeds, so a pass afterwards proves less than a replay would.

| Seeds | Cause | Change |
|---|---|---|
| 6 | Failovers added up to a lead of `ctx.now()` | [Shorter reservations](../one-clock.md#failovers-in-quick-succession) |
| 3 of `images` | The simulated operator did not count a disk from an image as harmed | It does |
| 2 | The simulated operator's word on the clock cut off its release of the controllers | It waits a turn |
| 1 | Messages dropped ledgers' entries after a leap of cluster time | They carry all |
| 1 of `lost-ledgers` | The checker kept closed times from a discarded history | It drops them |
| 1 of `images` | A store removed files in a random order, so the seed did not replay | The order is fixed |

Seed 48 of 8ffaee85 then failed its trial of availability. Receipts lived for 1.1 s, and a key expired while its executor could reach the leader only by a detour. Every attempt was sent twice, so rule 87 held its 410 back.
Giving the 410 anyway passed the seed, and was dropped: a 410 says that this attempt applied nothing, which the executor cannot know. The trial now excuses such a request, and demands its answer after the healing.
**That makes the trial looser, and has had no independent check.**

## Changed tests and indexes: an independent check by a model

The check found no loss, leak or wrong answer. It found slow index builds under load, and one gap in the simulation.

### Changed tests

These verdicts come from reading the changes. None of these tests was run.

| Change | As strict? | What it no longer catches |
|---|---|---|
| cedada60, closed times | Yes, for the true history | A wrong closed time within the discarded trial |
| cedada60, the store's memory | No | Up to 8 KiB more of fixed memory, or 0.8%. A limit was raised after a failure, which the rule on fault tests does not allow for a fault test |
| f5ad2250 | Yes | Nothing. The operator's word on the clock is only put off |
| c432f863 | Slightly less | A ledger that needlessly asks for recovery, when one disk was replaced and another returned from an image that round but has caught up. Checks of data are unchanged |
| 8cb1bf08 | Yes | Nothing. A date of 15 s still differs from the old one of an hour, and another test has expiry with paused jobs |
| 2ff28782 | Slightly less | Established nodes get the note too, which real ones have removed. So these tests would miss a wrong refusal of such a node. Only blank disks should get it |
| `large_calls_wait_in_their_queue…` | No | A small mutation that waits behind large calls, which now happens |
| `nothing_starts_without_a_majority` | For refusals, yes | A gateway without peers failing calls while its lease runs, which now happens |
| The scaling simulation | No | The packets of gateways under 80% busy, which probe more often. It assumes the cheapest rate |
| `Cluster::inspect_leases` | Less than meant | Only a planned action clears `unaware`, and a round's end drops that action. That gateway is then skipped in all later rounds, and no more unseen pauses are made. `heal` should clear it |
| The tokens that requests start with | Yes, under the earlier faults | It leaves out only queries sent around the new fault, with their later retries at that gateway |
| `…refuses_a_new_key` | Stricter | Nothing. It demands 503, where anything but 401 passed before |

Reading 92c1c135 showed no hole in safety: a reservation never goes down, and the next epoch still starts above it. At the floor of 50 ms, renewal begins with about 17 ms left,
so a slow sync will stall writes sooner. The commit adds no test. 8ffaee85 then changed its threshold after a seed failed, without tracing the cause.

### Indexes

Ten clients put, deleted, cleared and gave dates to records of a register and a map, on a local cluster of four storage nodes and two serving machines. The release build was older than 8ffaee85.
Each reading request paged through a list and scanned the family, some after a write of their own. The client sorted the scan and compared the two, with limits, both directions and bounds.

| Run | Faults and commands | Lists compared | Wrong |
|---|---|---|---|
| 40 register ids | Three kills of storage nodes and three of executors, a deploy that changed the index, a rollback, paused jobs, a backup and a restore | 10,173 | 0 |
| 600 ids, jobs paused | A killed deploy, a rollback from half-built indexes, two deploys at once, kills | 6,700 | 0 |
| 600 ids | A killed deploy, `indexes --build`, and a restore to a date in the build | 4,907 | 0 |

Pages threw only while an index was not built. In the first run, the restored cluster gave the same pages as the original. The restore to a date in the build rightly had its indexes unbuilt.
Of two deploys at once, one failed with a clear message, and the other built the indexes.

**Builds are slow under writes.** At about 250 writes a second on four cores of a busy machine, the register's index took 33 s for 240 ids, 42 s for 569 and 47 s for 226. The last was with jobs running.
The map's took under 2 s for 60 ids. Pages throw for all that time, and the guide gives no rate. The cause was not traced.

Those builds took the last two runs past the check's own time limits. So a build after a restore was not seen to finish, and a planned control with a falsified page did not run. Prefixes, imports, memos, live queries and erasure were not tried.
