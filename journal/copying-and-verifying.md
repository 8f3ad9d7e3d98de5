# Copying a lost store, and verifying a large one

## Copying

**The problem.** A lost store was refilled at 46 MB/s on separate machines, from one peer to one peer, and reads' p99 tripled.

**The guess was that whole files had to move.** They do not. With immutable runs, a source merges its runs into checksummed pages and the
asker writes them straight into tables, which costs little more than a copy in memory. Merged rows are also smaller than the files, need
no agreement on file numbers or on which blobs are alive, and serve a damaged block as well as a range. So moving files was not built.

Most of the gain came from that engine, and from placement starting many copies at once. On four busy cores they gave about 500 MB/s
before anything below was done. Reading a page ahead and copying eight ranges at once made no difference that could be seen there; they are
for links with a real round trip, on which nothing has been measured. What did need work was how copies fail and whom they disturb:

- **Installments.** A copy of a 4 GiB range began again after any failure, and all the while its source kept old files and its asker kept
  records. Now the source stops at an id after four tables, and the asker commits that much. A first installment looks like a stray
  copy, at whose end placement would cut the range, so a store does not report it. After a restart it does, and that costs one cut.
- **Priority.** Four copying threads at niceness 5 outweigh one that serves. `SCHED_IDLE` seemed to keep reads where they were, but it
  would stop a repair on a machine with no idle time, which is when copies matter most. Niceness 15 leaves them a seventh of a full core.
  Pages of 128 KB slowed one store's refill by 40%, with no gain to be seen. The host was too noisy to rank these by latency.

`scripts/refill`, 12 stores of 610 MB on 16 cores and one disk, their files dropped from the page cache, 4,000 requests a second. Old
(3a8b790) and new ran in turn, three times each. Only the last new run had a quiet host.

| | MB/s | Reads' p99 in the worst second, ms |
|---|---|---|
| Wiped and started again, old | 194, 229, 219 | 48, 45, 29 |
| The same, new | 433, 337, 433 | 14, 18, 11 |
| Left dead, old | none, 103, 100 | none, 155, 140 |
| The same, new | 506, 467, 467 | 16, 17, 11 |

The first old run was cut off at two minutes, before its second repair was reported. Over loopback the old build is far quicker than its
46 MB/s between machines, so trust the ratios: about twice for one store that takes everything in, and over four times for a lost one. A
repair of under two seconds says little about reads during one of ten minutes.

## Verifying

**The problem.** The command asked each store for two ranges at a time. On a fleet it outlasted the history, and then went on at later
snapshots, though it promises one.

- Keeping the history for as long as a comparison runs would hold every record in memory meanwhile.
- Asking for all ranges as separate surveys would fold the recent records once for each, and break the bound on surveys.
- **One survey a store, with a digest for each range.** A survey already held the files of its snapshot, and needs no history after its
  first page. The price is disk: what compaction replaces stays until the survey has passed it. A seed with 2,000 tiny ranges on a store
  made a question too large for its frames, so one survey now takes 512 ranges.

A store of 1.5 GB and 4.8 million keys is compared in 2.5 s from memory. The quick form compares a stretch of each range, which is a fair
sample as places are hashes, and took 0.05 s for 1%. Digests kept up to date by folds would make a whole comparison quick, but folds
write blind, and a stored digest says nothing of what is on the disk.
