# What damage can bring back, and scrubbing

## The suspicion

Loading a log stops at a damaged frame and goes on with the next file. If that frame, or one after it, had cut
the log, would the void entries before it come back and be served as saved?

**No.** No time is stamped twice, so no later batch can name a void entry as the one it follows. The next batch
that is read follows either an earlier entry, and cuts again, or a later one, and a gap drops all that was not
known to be saved. If there is no next batch the disk is an old one, and the epoch's `ends` cut it. A test now
leaves a void entry in a member's log, damages each frame of each file in turn (log, copies, tables, label),
restarts twice, and compares the member with the other two. It fails when the gap's cut is taken out.

Seals are not written down, so they cannot rot. A lost reservation is an old disk's. A store's manifest is a row
under the engine's checksums, and `damage_to_any_file_is_noticed_or_harmless_…` already covered it.

## What was found beside it

All by reading; each has a script that failed first. The simulator had found none of them.

| Hole | It needed | The fix |
|---|---|---|
| Writes that `hence ledger recover` had given up came back as saved on one member | Their node to return more than 8 epochs later, when `ends` no longer reached it | Epochs keep the ends that an operator forced, for good |
| The same | That node to crash while removing its void copy, having begun a new log beside it | The removal finishes first, and the end of the log goes last |
| A ledger never recovered, even on an operator's word | An unsaved entry on one disk alone to rot, a later segment that named it (a hand-over writes one), and power to fail everywhere. That log was the longest, and had no tail to give | A log ends before unsaved entries that it has lost |
| `verify` passed without reading one member | A former member's late sum, on a quiet ledger | Only members' answers count |
| `verify` said that a sound ledger had no copies | Receipts expiring faster than one audit takes, as on any cluster that has been busy for an hour. It summed the oldest last | It sums oldest first, and scrubs afterwards |

One more is beyond the promise. With two members' disks destroyed, one bad bit in the third's last segment made it
look like a shorter log, and the ledger went on without a word. Loading now passes over a damaged frame whose
length leads to a sound one, which the argument above makes safe. The loss is then one frame, and the ledger stops
and says so. Damage to a length, or to two frames in a row, still hid the rest of the file, until
[unreadable-files](unreadable-files.md).

## Scrubbing

Ledgers read their files back only for `hence verify`, on the serving thread. Stores read their rows once after a
start. Both read through the kernel's cache, which keeps a sound copy of a file that has rotted on the disk: the
audit could pass, and a reboot then find the damage. (Reasoned: no test here can make the two differ.) Both now
use direct reads, for ever, off the serving thread.

For ledgers the reading is a chore. Chores are done in order, so it races with no write or removal, and the audit
uses the same code. For stores there were two ways, measured on 2M rows of 200 bytes (429 MB), as the CPU time of
the scrubbing thread, three runs each on a shared machine:

| | CPU, s | Covers |
|---|---|---|
| Scanning the rows | 0.890, 0.883, 0.875 | Data blocks, unless a cache has them |
| Each file against the engine's checksum of it | 0.164, 0.147, 0.153 | Every byte, on the disk |

The second was taken. Its danger is a false alarm, which would come on every replica at once and set them all
aside. The first draft had one: a file system that opens a file for direct reads and then refuses them gives
`EINVAL`, which the store counts as damage. It now falls back to ordinary reads.

The simulator scrubs often in half its seeds. After a round with rot it waits for two passes on every node, and
then `verify` must pass with no excuse and mend nothing. The other half leave rot to linger, as before.

**Not done.** One bad bit still costs a store all its ranges, and not just one table's rows. A read error stops the
node rather than being mended. A damaged segment is written again in one turn. The scrub's effect on the latency of
commits was not measured.
