# Cheaper merges, folds and lookups

**Problem.** [At 60,000 requests a second](runs/steady-after-the-trained-build.md) stores took 25 µs of 117: serving 12.1, merging 6.9 and writing 5.7. From 45 s on a request grew dearer.
The store's bench had only plain feeds, so it had never shown what [ordered ones](ordered-feeds.md) cost to merge.

**Method.** `--example costs -- steady 150000 150` is one of six stores under Murmurline's proportions, on a real disk, with every answer checked. The builds were untrained, and ran at the same time on eight cores
of a virtual AMD EPYC whose other cores were swamped. There were three such rounds. Folds fall at different moments in each run, so the runs that a read meets differ too. **Differences under a fifth are noise. The yardstick was not run.**

| µs, on all six stores; each round | Before | With copying merges | And short ids | And filters |
|---|--:|--:|--:|--:|
| Merging, for a post that is loaded | 129; 145; 196 | 83 | 69; 76; 83 | 75; 77; 104 |
| Folding, for the same | 125; 81; 102 | 120 | 119; 71; 99 | 117; 73; 100 |
| Folding, for a request in the steady load | 4.0; 3.6; 3.4 | 4.7 | 4.8; 3.3; 3.9 | 3.5; 2.2; 2.6 |
| Merging, for the same | 2.9; 8.9; 1.9 | 1.3 | 1.0; 0.8; 1.7 | 0.8; 0.8; 1.0 |
| Reading a user's 5 keys, on one store; two rounds | 23; 35 | | 42; 44 | 39; 30 |
| Reading 10 posts' 30 keys | 81; 99 | | 99; 114 | 91; 101 |

In the second round the old build happened to merge its largest tier during the steady load. That is its 8.9 µs, and it left its reads few runs to look in.
All six stores of the yardstick load alike, so they would meet such a merge together. We take that to be what happened from 45 s on, but did not see it there.

## What each change gains

- **Ordered feeds are merged by copying: 36% off merging, in the one round that had it alone.** With a cheaper copy of each row's key, in the next commit, it is about half. Each entry had been compared with one of every fragment. Entries mostly come in their order, so one comparison for each fragment now shows that they can be put end to end.
  Where they overlap, or are too long to tell from their heads, the fragments are kept sorted and an entry takes one comparison.
- **A fold carries short ids through its sort: about 6% off folding, which is within the noise.** A sixth of a fold was one stalled prefetch of the id, which misses the TLB. Most of that stall moved to the prefetch of the op, and to dealing out entries that are twice the size.
  We had expected to save all of it. The same commit stopped looking for a date in families that have none.
- **Filters of keys: 30% off folding in the steady load, and about a tenth off reads.** A follow has to read its author's set, and that read a block of every run in which the author's inbox had an entry.
  The index cannot help, as it knows ids and not families. A filter takes 1.6 bytes a key, is only in memory, and changes no file. Reads gained less than we hoped, as their time is in the runs that do have the key.
- **A step of a merge may give way for 16 s, and not 4. Its gain is unmeasured, and only worked out.** On a full machine a step of `w` seconds that may be delayed by `d` takes `sqrt(w / d) / 2` of a core, so that share halves and the merge lasts twice as long.
  No work is saved. The delay still shrinks to nothing as runs pile up. `tests/garbage.rs` delays every step all that it may, on a modelled clock. With half a table folded every 20 s a store then has 11 runs on average and at most 18, against 10 and 18 before.
  With one every 5 s it has 18 and 26, against 17 and 24.

**Reads as a whole were not shown to be cheaper than before.** The number of runs moved them by more than any change did.

## What is left

A profile of the serving threads in a local cluster at 24,000 requests a second is flat. The kernel has 42% of it, and a sixth is waking and switching. No function of the store's has over 4%.
In the bench a read waits for memory: a tenth in the index, and a quarter in the kernel's lookup and copy of a cached block.

| Not built | Why |
|---|---|
| Reading blocks through a mapping | A read error would be a signal, where it is now damage that is repaired |
| Four runs to a tier, and not six | Reads of an inbox would meet fewer fragments, but loading would merge more. It was not tried |
| Huge pages for the history | [They stop the serving thread](one-background-budget.md) |
| Copying whole blocks in a merge | Places are hashes, so the rows of two runs interleave |
