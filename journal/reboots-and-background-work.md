# Reboots, sweeps and listings

Four pieces of background work did more than they needed to, or held up the rest.

## A reboot was taken for a loss

A zone that was away for 25 s had all its ranges copied to the other zones, and then back.

| Option | Verdict |
|---|---|
| Raise `--repair-after-s` to five minutes | A small cluster would stay a copy short for minutes, to save seconds of copying |
| Wait longer only for a whole zone | Two machines are a whole zone of six, and their loss must be repaired within 30 s |
| Wait for as long as the copying would take, up to five minutes | Chosen. It at most doubles the time to repair a real loss |

The estimate is 50 MB/s for each store that is up, about a third of what an idle one was measured to copy. A range that has lost two replicas never waits.
A move that was begun for an absence is also called off when its store returns with the copy.

By that rule a zone of 25 TB gets the whole five minutes, and one store of 800 GB among 94 gets three. **A zone with under 750 MB for each store that is left is still copied
during a 25 s absence,** which takes seconds. Those figures are worked out, and tested against the model of stores in `placement/tests.rs`.
On a local cluster with 1 GB and `--repair-after-s 2`, a dead zone was given 7 s. Eight moves had begun after 9 s, and all were called off when it returned.

One test's helper changed. `settle` took 32 quiet seconds to mean that placement had finished, so a test that loses a store of 138 GB failed. It now also waits out the reprieve.

## The first sweep after an import doubled the disk

A merge moved values out of every small file of blobs. An import's files each span all places, so none was freed until the sweep ended. Those moves now
have the same bound as other relocations, an eighth of the store. My first version exempted files that lay wholly within a step's span. But a step ends after about a table,
whatever its span, so that would have exempted them all. My second gave them an eighth beside that of the files which are being emptied, and a test's store grew by 27%.
Now a store of 807 MB peaks at 904 MB, where it reached 1,608 MB, and no write is refused.

**Not mended:** overwriting 0.5% of values still rewrites nearly a whole store in each sweep. Every file then holds a dead value, and that must leave the disk within `--purge-after-s`.
Punching holes in files of blobs would avoid it, but files would no longer be immutable, which scrubs, kept files and open surveys count on.

## A long listing stopped the backup

The writer listed expired folders between two commits, and a folder of 250,000 objects took 25 s. Listings now run beside the commits, up to 16 at once. That folder then leaves no gap of over 5 s in 80.

## The third restart of a store ended an export

A scan whose store has failed, and whose other replicas no longer have the snapshot, now begins again without limit. Only a range that no replica can give counts towards the three tries.

**It still loses its work each time.** Holding the snapshot on all three replicas would survive one restart but not a rolling one, and could double the disk in use on every store.
An export that takes longer than the time between restarts needs to be made from the backup, in parts, which is not built.
