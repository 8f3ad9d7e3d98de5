# A key that was too large to merge stopped a store's purging

**How it showed.** One set was larger than the free space. Deleted values of all other keys then stayed on the disk.

**Cause.** A step of a merge ends only between ids. That step never fitted, and was chosen again ahead of every sweep.

**Fix** (by an independent check). When a step finds the disk full and one id was most of it, that id is passed over until there is more room or a sweep begins.
Its merge stays under way, with that id alone left in its inputs. Other merges and sweeps go on round it, as they do round a span that has been copied in.

**What stays.** The key's own deleted parts, and deleted data in a file whose part of the key is itself too large:
`known_issue_a_key_that_is_too_large_to_rewrite_keeps_deleted_data_in_its_file`. Files are freed whole, and only after what replaces them
is synced, so this needs ids that are cut across tables, which is another format.

**Tests.** `a_key_that_is_too_large_to_merge_does_not_stop_the_purging_of_others` and
`a_key_that_was_passed_over_is_whole_and_is_purged_once_there_is_room`.

**Cost.** Such a store keeps the waiting merge's runs, and fills its disk for a moment once in each sweep, where it did so after every fold. Not measured.
