# A merge's pages skipped ties

**Found by** an independent test of suspected losses.

**How it showed.** Paging as the guide said showed 35 of 50 posts.

**Cause.** `below` took only a rank, and a page may end within a tie. Nor was it fixed which entries of a tie a page had.

**Fix.** `below` takes an entry. Ties are ordered by their JSON, and each feed is read to the end of a tie. A rank keeps its meaning, so old code must change: a page that grew or shrank to fit a tie would break its `limit`, or look like the last.

**Test.** `pages_below_an_entry_show_each_entry_once`.

**Cost.** A merge with `by` reads one more entry of a feed, and all of a tie.
