# Erasing, paging backwards, and requests to the outside

A max, a counter's id and a feed's last entry could never be erased, and to empty a set of a million took 140 s of removes. Nothing could read backwards, or tell another system of a write.

## Clearing

A clear that wipes only what its writer saw, as a remove does, would need a stamp on each part of a counter, and a pass over a large set. One that goes by the order of stamps needs neither.
Imports already had a head that hides older rows, so the stores' format did not change. Between folds, a cleared key is read as a new one with no rows, which left the running sums of busy keys as they were.

A cache could simply drop such a key. To pack an empty value took as few lines, and spares a hot key a miss on every machine.

Two things were wrong at first. A feed's rows do not keep that head's flag, so its entries came back at the next fold; the test that searches the disks for the id found that. And by reading: a sweep did not count an empty
counter's row as deleted data, so a clear of a key that was never written would have left its id on the disk.

## Expiry

| Design | Why not |
|---|---|
| A date in the row, which reads compare with a clock | A value would change with no record, under caches, memos, live queries and `hence verify` |
| An ordinary job for each | Its name must follow from its key and date, so that to repeat it adds nothing. A name that comes back would meet its own receipt and stall. And each would cost a record |
| The executor reads the fields under the bucket's guard | A miss for each batch, and caches would follow the buckets |
| **The same guard, with the dispatcher's snapshot as the step's view** | |

The ledger's check of a guard is then all the check that a batch needs. Expiries have 1,024 buckets of their own, as over 8,192 few would share a record.

## Sending

The claim is an ordinary barrier. To wait for the leases' own renewals would spare the controllers some messages, but under a short limit on requests every claim could time out, and nothing would ever leave. That was reasoned, not measured.
A try is counted when its response is saved and not when it is claimed, so gateways that die use none up. The client is reqwest, which the backup has too: a blocking one would need a thread for each slow receiver.

## Imported jobs

A job that has run leaves no trace but its receipt, so an import that brought it back stalled it for an hour and then ran it again. To give imported jobs new keys would only have run them again sooner.
A note of each import would miss an app's own export, and one from before a restore. So the first step of any job leaves a mark, and a marked app takes no jobs. That also refuses some imports that were safe.

## `hence each`

The walk was to be jobs itself, so as to outlast its command. But only stores can list ids, and neither an executor nor a dispatcher can ask another store for that. So the command lists and schedules,
and one that is interrupted while it schedules leaves some ids out. It says so.

## Speed

[Scaling](../docs/internals/scaling.md#erasing) has the figures. A page in reverse decodes blocks from the end, and costs what one forwards does. `below` still reads a feed from its newest entry.

## What the checks found

| Run | What was wrong | Now |
|---|---|---|
| `sends.rs`, with a response of control characters | As JSON it was 6 MiB, which no link to an executor would take, so the request was sent again every 30 s | An idle link takes any size |
| `--focus sends`, seeds 10, 15 and 20, and some of `--focus jobs` | A job that waited for slow stores was stopped as if it had used up its time, which counted as a try | Only 50 ms of each trip to storage counts, and only in the current run |
| `--focus sends`, seed 21 | A read error cost a ledger's member a batch that was not yet known to be saved. Its log was then noted as complete for good, hole and all | It is complete only with no hole up to its end |
| `--focus sends`, seeds 3 and 14 | The new checker forgot at a restore what the outside had received | It keeps what the restored cluster's runs sent |
| `--focus jobs`, seed 2119 | After an import, the backup's new images stayed at 48% | Not traced |
| `--focus jobs`, seed 2015 | It had shown jobs that wait while clocks disagree. Each change of a message changes what a seed does, and neither it nor the next 280 shows that now | Nothing was done about that bug, so it stays a known issue |

Without rules 810 to 815, seeds 1, 1, 3, 1, 1 and 1 of their series failed. HTTPS was tried once, against a good certificate and one for another name, and has no test.
