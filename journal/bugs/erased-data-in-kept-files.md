# Erased data outlasts its purge in three places

**Partly fixed.** Found by an independent reading of the documents.

**`kept` and `.damaged` files** stayed whole until an operator removed them, as they may be the last copy of confirmed writes. An independent review pointed out that this holds for few of their bytes.

- **A store now sifts a kept file** once it has no other link: it writes zeroes over each sound block, and each blob, that has no deleted id (`engine/kept.rs`). A filtered copy would have been simpler, but a sector that fails to read cannot be copied.
  An independent test then found large sets' ids and members in the table's index, which is now written again without them.
- **A ledger empties a `.damaged` file** after a quarter of `--purge-after-s`, as a sound one would have been removed by then. Erasing only its sound frames would have left the older records in the tail of a reused segment.
  At first that went by cluster time, which a restarted backup may not know, so its test failed about every other time. A first guess blamed a stop between the file's renaming and its mark. That gap was closed too.

Tests: `store/src/tests/kept.rs`, `erased_data_leaves_the_files…` and `deleted_data_leaves_a_ledgers_damaged_file…`. The cost is one reading and writing of each kept file, and that a damaged log must be copied within six hours if it is to be studied.

What is left is what may be the last copy, whose loss ranks above this leak. In a store, that is a block or an index that cannot be read, a folder with no manifest, and a block that has a deleted id beside others.
That block could be written again without them, but if the files were then put back, those ids would pass for absent. In a ledger, it is the files of a log that lost its end, or that a recovery went on without.
Files that an earlier release kept do not say why, and so stay whole. See `known_issue_erased_data_stays_in_a_block…`.

**A job's arguments.** They are live data: the job must still run with them, or be retried. Nothing tells the platform that they are a copy of a key that has been erased. They are purged once the job has run or been discarded.

**A key that is larger than its store's free space.** A run has one table for each place, and a file is freed only as a whole, so its rewrite needs room for both. A fix needs slices that end within an id, which changes the manifest and every read. Dropping the key and copying it from a peer would leave two copies meanwhile. Neither was built. See `known_issue_a_key_that_is_too_large_to_rewrite…`.

## Sifting was replaced by a time limit

Sifting took about 230 lines, and still left blocks that could not be read, folders with no manifest, and earlier releases' files. The assumption that failed was that a kept file must outlast the operator's acceptance of its loss.
Now a store removes a `kept` folder once `--purge-after-s` has passed since the deletion, and a ledger empties every `.damaged` file, earlier releases' too. A store waits while any of its ids is still lost, since files are kept before a deletion is certain, and a kept folder may be the last copy of ids that nobody has given up.
The cost is that an operator has a day (six hours, for a ledger) to copy such files. Three tests that wanted them kept for good now want them gone, and the ledger's also reads its writes back. A job's arguments are live data, and the large key is unchanged.

## Can the time limit erase the last copy of a write?

Only of one that an operator has given up. A ledger's damaged file keeps its name, and is read again, until its replica is whole (`tend_damage`). That takes a copy from another member, or `hence ledger recover`, or the setting `--recover-after-s`, which gives that order in advance. Only then does the time begin.
A store's time begins with `hence storage delete`, and stands still while any of its ids is lost. This is by reading the code.

## A store now keeps the room to rewrite its largest key

Writes alone could bring a store to 75% with one key, which then never fitted in the other 25%. A store now finds its largest id from its tables' footers, and lowers its capacity so that it is full while that id can still be written again, with a twentieth of the disk to spare.
`a_store_that_one_key_fills_keeps_the_room_to_purge_it` grows one map until the stores are full, and then deletes a field.

**Cost.** A key of over a fifth of the disk makes a store full sooner, and at 47% if it is alone there. A store that is already past that refuses writes once it is upgraded, until it has more room.

**What is left** needs a disk that something else has filled, or that an earlier release had. Two cures were designed and not built, as each changes a table in place, so that a crash or a reader in between could lose rows.
One zeroes dead rows within their blocks, and must also mend the index and the footer, which have some of their names. The other moves a table's tail into a run of its own and cuts the file short.
