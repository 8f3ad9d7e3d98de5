# The records that arrive during a copy

**The problem.** A copy keeps the records above its snapshot until its rows have come. When those passed a quarter of the
store's memory, the store stopped taking in records for all its ranges. The comment said that other replicas would answer
meanwhile, which was our wrong guess: in a drain, all three replicas of a range are copying something. An independent check saw
reads stop for 17 s. A fan-out also counted in full for each of the eight copies that it touched.

| Option | |
|---|---|
| Give the copy up, and begin again | It may never end |
| Commit what has come, and ask for less | It cannot cut below one id, and a large id that is written to all the time is the likely case |
| Follow the ledgers again from the snapshot | Ledgers could not trim past a slow copy, and a store would need a second stream from each. It has since got one, for [rows that are read again](damage-and-lost-keys.md#reading-again) |
| Fold the records at once | A fold reads the rows of sets, maps and versions, which have not come |
| **Spill them to a file, and replay that over the rows** | Chosen. It is the only one that was built |

Folds do the spilling, so a copy's memory is bounded by what already bounds the history, and there is no second limit to wait at.
A copy with few records writes no file. A long spill is replayed on another thread while more is spilled, until the fold that
commits the copy has at most two folds' worth to replay.

Three of six stores drained, with 256 MB of memory each, 400 MB of data, copies at 8 MB/s, and about 680 posts a second to
100 feeds each. One run of each:

| | Slowest read | The drain | Highest anonymous memory of a storage node |
|---|---|---|---|
| Before (a0410c8) | 5.5 s | 49 s | 357 MB |
| After | 4 ms | 55 s | 355 MB; copies held 24 MB at most |

**What is left.** A spill takes disk space, as much as is written to the range during one installment. If that fills the disk,
the copy begins again. And a copy ends only if the store can fold its range's writes faster than they come, as it must to hold that range.
