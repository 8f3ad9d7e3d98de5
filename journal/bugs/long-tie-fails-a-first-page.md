# A long tie failed a merge's first page

**Found by** an independent test of the upgrade.

**How it showed.** `mergeNewest` with `by`, over entries that were loaded with one date, got a 422 after the upgrade: for one feed of 10,000 entries of 3.5 KB, and for 4,000 feeds of 1,000.

**Cause.** So that [pages skip no ties](merge-pages-skip-ties.md), each feed was read to the end of a tie, however long.

**Fix.** Only the tie in which the page ends is followed, and only for 8 MiB (`api/ties.rs`). Past that, the page has the greatest of those that were read, which the last release's manual allowed.
A page that begins in such a tie could skip entries, so it fails. To order a tie by places in its feeds was rejected on paper, as each append would move them.

An independent test of that found no page below one entry of 3 KB that 3,000 feeds shared. Counting each entry once then had a first page read 500 MB of copies. So only each feed's first four count once (`an_entry_that_many_feeds_share_is_no_long_tie`).

**Test.** `a_page_may_end_in_a_long_tie_without_reading_it_all_but_not_begin_there`.

**Cost.** Ties of 8 to 32 MiB can no longer be paged through. A first page still reads up to about 10 MiB of one.
