# A way on without a backup

**The problem.** A cluster used to go on after an operator had given up a ledger's records. That took losses,
settlements, salvages and loans, and was the cause of about 32 bugs. Without them, a lost ledger stops its cluster for
good. A backup answers that, but an operator who has none must still get the data out.

## Options

| Option | Verdict |
|---|---|
| Cut the cluster back to one snapshot | Not to be had. Stores fold at different times and cannot undo a fold, and only the lost ledger had what lies between |
| Write the remains as a backup, and restore that | Not built. It would carry apps and keys along. But a restore promises one causal snapshot, and this is none; and an operator could not read or mend the data on the way |
| **Write lines for `hence import`** | Built. The new cluster is an ordinary one, and nothing in it knows of the loss |

Then: stop every ledger's replay where the lost one ends, or keep all that is left? Stopping gives up other ledgers'
acknowledged writes, and still gives no snapshot, since the stores' rows are already of different times. So all is kept,
and the report says from when effects may lack their causes.

## How it leaves the files alone

Opening a store removes unlisted files and may write a manifest, and opening a log writes watermarks. A second, read-only
loader for each would have drifted from the first. So the store's engine is opened on a scratch folder of symbolic links, and
the ledger's loader on a disk that drops every write. One link would have been written through: the draft of a manifest
that a crash has left. It is not linked.

The last batch of a log may have been acknowledged though no mark on any disk says that it was saved, so the whole log of
the latest epoch counts. That also keeps requests that were never answered, which is allowed: their retries get 410.

## What lines could not say

- An import read counters as floats, so a sum such as 2^64 + 2 billionths came back rounded, or was refused. It now reads a plain decimal exactly.
- Rows have a feed's newest entries first, and lines its oldest. A long feed's lines wait in a scratch file.
- All of a key's versions must be on one line, of 9 MiB and 4,096 versions at most. The export keeps more, on several lines, and names the key.

## Measured

2,000,000 keys, half registers of 200 bytes and half small sets, took 0.36 s and 88 MB of memory, for 295 MiB of lines: one run of a
debug build on 8 cores, with the files in the page cache. The sorted lines were byte for byte those that had been imported.
Each row is read twice, first to find damage, so that no key is ever written in part.
