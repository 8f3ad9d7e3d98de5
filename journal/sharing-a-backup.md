# Sharing a backup among nodes

**The problem.** One thread read, compressed and stored every ledger's log and every image. At 10,000 requests a second it took 1.6 µs a request, which at 1.5 million would be over two cores.
Renewing 25 TB each day would add 290 MB/s through one controller's machine. And one command rebuilt every row of a restore.

Only the first of each choice was built.

| Choice | The alternative | Why |
|---|---|---|
| A helper on the node that has the data | A pool of workers, with shares to assign | No data crosses the cluster's network, and a failover moves the work by itself |
| One writer still makes each commit | A catalog for each node | The format, the fence against a second history, and all readers stay as they were |
| Tasks with no state, each for one object or one image | Helpers that follow a log | A task that is lost is simply given again. The price is that a second's log is read after its cut, and not during it |
| The node's ledger or store passes a task on | A port for the helper, or a way through the controllers | No firewall changes, and a cluster with no backup sends nothing for it |
| The writer has a copier too | Requiring every node to reach the storage | Folders that only controllers mount keep working, and a helper that hangs costs 2.5 s |
| A restore in parts, each a repair | Stores that read the backup | Stores already took offers from several commands |

## Measured

`quick` builds, on a host whose load was 50 to 90 on 32 cores. The shared build did not yet call tasks off.

| | One writer (c891bbb7) | Shared among three nodes |
|---|---|---|
| `hence backup start` for 449 MiB of lines, all on two cores, twice | 24.2 and 24.3 s | 12.1 and 11.2 s |
| CPU on the backup's threads, as a share of the cluster's | 0.7%, at 10,000 requests a second | 0.8 and 1.0%, at 6,000 |
| The latest date's age: median, and worst | 0.55 and 1.13 s, [measured earlier](writing-a-backup.md#measured) | 0.58 and 1.04 s |

All of the cluster's CPU was 22.5 and 22.4 s with no backup, and 25.3 and 18.5 s with one. That neither shows nor misses the aim of 3%, but [short turns](#the-whole-cost) do better. A run at 10,000 a second got only about 1.5 of its four cores,
and refused a quarter to a half of its reads with or without a backup. The backup was at most 1.2 s behind even then.

**One of the two shared backups took 420 MB, where the others took 240.** All three writers begin at once, and two give way. We take it that their helpers went on, and stored images that nothing would name. Tasks are now called off.

Seed 2119 of `--focus jobs` has thousands of tiny ranges. One writer imaged a hundredth of them a second, and missed the limit. Shared, it was in time, and then showed that a repair
asked a store about all its ranges in one message, which was too large. It now asks about 512 at a time.

## Not done

Nothing was run on more than one machine, or against Amazon's own S3. Each part of a restore reads the whole log, as that is not regrouped by place. `hence backup verify` has no parts.

## The whole cost

**A backup that is under way adds 0.6% to a request's CPU,** with a standard error of 0.5. The aim was 3%.

One cluster of a trained fa4691e3, on four cores, served 30,000 users at 10,000 requests/s while a backup was started and stopped. Each turn was timed for 4 s, and the ten with a backup that lay between two without were compared with those.
The host's speed moved a request between 154 and 245 µs, so each turn's CPU was divided by that of its gateways and executors, which a backup does not touch. Without that the result is 1% with an error of 4.

The backup's own threads took 1.1 µs of 218, and the controllers 0.3 more. This leaves out the first images and their daily renewal, which go by the size of the data. The folder was in memory, and a bucket was not tried.
