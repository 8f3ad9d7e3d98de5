# Writing a backup

## The problem

Hence had no backup. So the loss of three disks left only commands that went on with holes, and five known lost writes came from those. They could
go only once there was something to restore from. A trial had shown that copies of spans and the ledgers' records give an exact prefix of
the requests. It had no receipts, failovers or imports, and took whatever files it found.

## What was chosen, and against what

Only the first of each was built.

| Choice | The alternative | Why |
|---|---|---|
| Numbered, create-only commits that name each object with its checksum | Objects that say by their names what they cover | A listing cannot tell a deleted object from one that was never written. The same create fences a second writer, so there is no lease to get wrong |
| A head, written after each commit | Commits alone | Deleting the last commit would shorten the backup in silence. It also lets an idle backup advance with no new file |
| One commit for all ledgers | One series for each | A restore needs the lowest anyway. Many nodes can put the objects, and hand one their links |
| `std::fs`, behind four calls | `object_store`'s local store | Version 0.14 can sync, but sets no modes, and needs tokio. It can implement the same four calls for S3 |
| Pulling pieces from the leader | A follower's stream, or `Step::Ask` | A stream has no receipts. `Ask` goes newest first, and does not say how far time is closed |
| A thread beside each controller | A new role | A role has a port and a place in every cluster's plan. Existing clusters get a writer with no change |
| Blocking on storage, and dropping the session at any failure | A queue of writes with retries | One path for crashes, errors and lost races, and the simulation takes it all the time. The price is that a volume which hangs for good takes the writers with it |
| The command makes the label | The writer makes it | A writer cannot tell a new folder from a volume that is not mounted |
| The cut is the highest leader's clock | The frontier | The frontier lags by an unknown time, so its date would promise writes that the backup lacks |

## What went wrong

- **Code older than its data.** The writer asked most controllers for the map after each cut, and took that to include every deploy in use. But a controller that was cut off from
  the others could give gateways a deploy by itself. Seed 157 showed it at c326347b; 1,650 seeds aimed at the backup had not. Since 8aa00f42 most controllers vote first. That
  leaves the time between a vote and its outcome, in which a controller now does not answer the writer (1674130a).
- **Full storage made the cluster work for nothing.** In a folder of 1 MB, the three writers fetched the same images about twice a second, and logged two lines each time. A writer now
  rests for 30 times the work that it wasted, up to 10 s.
- **And hid why.** There was room for commits, and each cleared the failure from `hence status`. Only a later restorable date, or more images, does now.
- Two of the new tests were wrong at first. One did not trust the gateways' certificate. One waited for trimmed bytes to leave a ledger's folder, where a spare file keeps them.

## Measured

An unoptimised build (`opt-level=1`) and its driver on three cores of an AMD EPYC, whose 32 had a load of 50 to 60. Murmurline had 20,000 users and 3,000 requests a second. Runs of 15 s
alternated, with `hence bench run` and each thread's `schedstat`.

| | Without a backup | With one |
|---|---|---|
| All threads, µs a request | 551, 612, 569, 564 | 596, 589, 555, 489 |
| The ledgers' | 71, 73, 66, 69 | 70, 69, 65, 64 |
| The three writers' | 0.6, 0.6, 0.5, 0.6 | 4.1, 3.8, 3.6, 4.1 |
| The age of the latest date: median, and worst | | 0.55 s, 1.13 s |
| The log, with receipts | | 25 bytes a request |

So the writers take 0.7% here, and the whole cost is lost in the noise. It has not been measured on a release build, or near the top rate.
`hence backup start` took 2.1 to 3.4 s for 150 to 180 MB of rows, which LZ4 halved, and `hence backup verify` 3.4 s. With each of the writer's syncs made to take 0.1 s, a small cluster's
backup was 0.8 s behind; with 1 s, 10.6 s.

Without its rule, `--focus backups` failed at seed 17 (550), 2 (551), 8 (552), 0 (553) and 3 (554).

## Not done

One writer took one image at a time, and put one object at a time, until [the work was shared](sharing-a-backup.md).
Nothing reads old objects back unasked, and code that is damaged in the backup is not put again.
