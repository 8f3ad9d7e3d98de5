# Purges, restores and exports at size

Four things took time in proportion to all the data, or could not last as long as they had to. Only the chosen option of each was built.
Times are of untrained builds on eight cores of a busy virtual AMD EPYC, with all files in memory.

## A purge rewrote every file of large values

Overwriting one value in two hundred leaves a dead one in nearly every file of blobs, and each was rewritten to get rid of it.

| Option | Verdict |
|---|---|
| Smaller files | A store of 800 GB would have about a million |
| A key for each value, which is thrown away | Every large read would be decrypted, and the format changes |
| Scan the rows for what is live, and erase the rest | The scan must span many steps while tables change. A row that it missed would lose its value on every replica |
| **Erase what merges have dropped, if that and the live bytes add up to the file** | Chosen. A mistake in the count leaves the file to be rewritten, as before |

| In `tests/garbage.rs` and `tests/ageing.rs` | Rewriting | Erasing |
|---|--:|--:|
| Bytes that a purge writes, after a twentieth of 6.2 MB is overwritten | 5,688,000 | 157,000 |
| The worst steady day of a store whose values are mostly small | 25.1 MB | 23.5 MB |

A local cluster on ext4 imported 4,000 values of 50 KB, and then had 0.5% of them overwritten before each of four purges. A store's new files took 193, 193, 191 and 200 MB before, and **126, 66, 3 and 1 MB** with erasing.
The import had left files of 8 MB, which the first two purges joined. No overwritten text was left in any file, and the replicas agreed.

**What we got wrong.** At first every file was left for erasing. The ageing test then wrote 28.3 MB, as files that were largely dead had to be emptied after the sweep, which rewrote their rows again. It also broke its limit on memory, as those files stayed longer.
A sweep now empties a file on its way if it is small, or over a ninth dead. With a limit of two ninths the test still had twenty more files, and failed. We had blamed the list of dead values, and to shorten that changed nothing.

**What it costs.** The count is only in memory, so the first purge after a restart rewrites as before. Erasing writes the sectors at a value's two ends again, with its neighbours' bytes unchanged.
A disk that garbles a sector in a power cut would damage those, and they would be repaired from another replica. Small values lie in the rows, so scattered deletes of those still rewrite every table.

## Each part of a restore decoded the whole log on one thread

| Option | Verdict |
|---|---|
| An object of the log for each share of the places | With 24 ledgers and 64 shares that is 1,500 writes to the bucket a second |
| Sections in each object, which are read by range | It would divide the log among the parts. It is a new format, and was not built for want of time |
| **Decode commits on all cores, and drop other parts' writes there** | Chosen. The log still takes each part the same time, however many there are |

| A log of 70 MB and about 360,000 of Murmurline's writes, three runs each | Before | After |
|---|--:|--:|
| One part of 94: seconds | 1.4 to 1.7 | 0.32 to 0.40 |
| Its CPU, seconds | 6.1 to 6.7 | 1.4 to 1.5 |
| Its memory, MB | 700 to 790 | 280 to 310 |
| One part of two: seconds | 1.8 to 1.9 | 1.3 to 1.4 |

The two halves were not timed apart. The fall in CPU must be the dropping of other parts' writes, which each folding thread used to go through again.
**A day of the target's writes still takes two hours on eight cores,** so the goal of one needs a shorter `--renew-s`.

## An export went through one command

`hence export --from BACKUP` rebuilds rows as a restore does, and writes them as lines. It has parts, as those need agree only on a date. Parts of a live export would all have to begin within `--history-s`.

These are single runs of `scripts/time-parts N 0 --users 2000×N --posts 100 --archive-bytes 500`. Every process shared the eight cores, so the CPU of the busiest is what says whether it scales.

| Parts; stores | Rows in one copy | Export: s; a part's CPU | Restore: s; a part's CPU; a store's CPU |
|--:|--:|--:|--:|
| 1; 3 | 155 MB | 0.5; 1.1 | 5.5; 2.2; 0.7 |
| 3; 9 | 466 MB | 0.7; 1.1 | 6.1; 2.3; 0.8 |
| 10; 30 | 1,558 MB | 2.3; 1.4 | 13.5; 2.6; 1.0 |

Nothing was run on several machines, or with a bucket.

## A store's restart made an export begin again

| Option | Verdict |
|---|---|
| A snapshot that outlasts a restart, as hard links and a manifest | It would survive a rolling restart. But it is a new thing on the disk, which the purge and the last release know nothing of |
| **Every store holds the snapshot in memory** | Chosen. It takes one message, and another replica goes on from the same row |

We had [turned this down](reboots-and-background-work.md) for its room. A store now lets go of all places below the slowest stream, so it keeps only what has been rewritten and not yet read.
**An export still begins again once all three replicas of an unread range have restarted.** One that is that long should be made from the backup.
