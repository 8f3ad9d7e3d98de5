# A store that had lost one table never became whole

**How it showed.** A store that was 53% full of large values lost a small recent table. It counted as full part of the way through its
copies, dropped them and began again, and a third of all writes got 507 meanwhile.

**Cause.** Files of blobs that are set aside are kept until the end, as each has values from all over, so the copies needed the room twice.

**Fix** (rule 94). Controllers say up to when two replicas of every range are whole. A store that is over 60% full drops the files of rows
that it set aside before that time. It still notes the spans as damaged. It has since come to do that [only as a last resort](crowded-store-drops-sound-rows.md).

**Considered.** Noting each table's files of blobs frees little, since after merges most tables refer to most of them.

**Test.** `a_store_that_has_lost_a_table_needs_no_room_for_a_second_copy`, on a disk that is 70% full.

**Cost.** Such a store can no longer fall back on its own rows if both other replicas are then lost. It may count as full until the
others have folded once. The pulse has a new field.

**Found by** the independent reviews of b050f8b.
