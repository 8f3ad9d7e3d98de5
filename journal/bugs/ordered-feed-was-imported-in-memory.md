# An ordered feed was sorted in memory for an import

**How it showed.** An independent test imported one feed of 400 MB into stores that had 128 MB. Each grew by about 500 MB.

**Cause.** All the entries that the feed might keep were sorted in one vector.

**Fix.** An external merge sort, through temporary tables, 16 at a time (`import/sorter`). The stores now grow by 108 to 123 MB, about as for a plain feed.

**Tests.** `the_memory_does_not_depend_on_the_feeds_size` and `any_number_of_batches_give_the_greatest_entries…`.

**Cost.** A feed that keeps more than a few megabytes is written once more, or twice if it is over about 130 MB, and needs room for one more copy meanwhile.
