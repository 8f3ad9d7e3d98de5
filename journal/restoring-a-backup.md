# Restoring and repairing from a backup

**The problem.** A backup has images of spans, each at its own snapshot, and the ledgers' log. A restore must turn those into a new cluster of any size, on one machine or
many. A repair must put some spans into a running one. Neither may leave anything that passes for whole when it is interrupted.

## Options

| | For | Against |
|---|---|---|
| Write each node's folder beforehand, as a 143-line trial did | It was shown to work, from 3 stores to 5 | On many machines, ids and ranges exist only once nodes have joined. A repair needs a false store in the map |
| Each store reads the backup itself | It scales with the stores | Every machine needs the folder, and each reads the whole log. Stores gain a third way to take in rows |
| **The command is the source of ordinary copies** | Stores gain one message. Repair is the same code | One machine rebuilds and sends everything |

Only the last was built. Its limit matches the writer's, which is one process too. Several commands could each offer a part of the spans, and stores would take that as they are.

A restore is then a founding and a repair. Each ledger's epoch zero starts at the cut, and its log begins as saved and trimmed up to there. The rest needed no new rule: an empty
store is told that the log is trimmed, and a leader that lacks receipts judges nothing, not even a controller's probe, so no lease is granted. Receipts go last for that reason.

## What we got wrong

- **Pieces of receipts were first cut by size.** A second run may have a later horizon, if the backup is still being written, and its pieces would then fit no gap. They are now cut by a hash of each receipt's time.
- **A whole member has not always saved the horizon.** It joins that in memory, and the next batch writes it. So the command waits for a later reservation. A third of the simulation's restores lose all power at their last moment.
- **The progress report deadlocked,** after 15 s of sending. No test ran that long. The first timing on six stores stood still for 90 s, and we first blamed the crowded host and then the copies' timeouts.
- **A repair trusted any backup of its cluster.** After a rollback of every disk, that has writes which the cluster never will. Each leader now matches its log first, as it does for the writer.
- **A trimmed log was always an error.** A restore that is run again late has nothing to give, and needs only to wait for the replicas to copy from each other. 2 of 300 seeds that lose a ledger found it.
- **We removed the replay of deleted spans** as needless. Without it, deleting one lost id made all others unrepairable, so it came back.
- **The simulation's witness** knew only records that stores were sent. 4 of the first 300 repairs failed on records that reached emptied stores through the backup alone. It now hears what the writer is sent too.

## Measured

All on three cores and one disk, which the command and every node shared, on a host whose load was 30 to 90 on 32 cores. The build is the `quick` profile.

| | |
|---|---|
| 3.0 GB of rows to 3 stores | 27.7 s: 109 MB/s a store, in 157 MB of memory |
| The same to 6 stores | 26.4 s: 57 MB/s a store, which misses the goal of 100. The total is the same 340 MB/s |
| The same to 3 and to 12 stores, after the change below | 25.3 s and 120 MB/s a store; 23.5 s and 32 |
| 1.5 GB to 3 stores | 9.5 s: 163 MB/s a store, in 149 MB |
| Rebuilding with a log of 164,000 writes, on one thread | 3.0, 2.5 and 2.9 s, in 220 MB |
| The same with a reading thread, a share of the places for each core, and no copy of a record that is past all images | 1.6, 1.6 and 1.8 s, in 310 MB. The three were not timed apart |

Nothing was timed with stores on machines of their own. Every replica may ask the command, so it can send up to three times the data.

Without each rule, the first seed to fail was: 560, seed 0 (nothing is ever served); 561, seed 0, and 565, seed 28 (a request is applied twice); 562, seed 3, and 563, seed 4 of
the repairs (a wrong value); 564, seed 1 (an import stays under way).
