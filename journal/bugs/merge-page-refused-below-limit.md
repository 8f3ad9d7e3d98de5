# A merge's page was refused within the limit

**Found by** an independent test of reads.

**How it showed.** From 10 MiB deep, each page was "too large", of the 32 MiB promised. So was the last page of exactly 250,000 entries.

**Cause.** Each round read four times as deep, even after that had been too large. And a feed that filled the deepest round was taken to have more.

**Fix.** A round stops short of what would fit, by the sizes so far, and adds only an eighth once a read has been too large. The deepest asks for one entry more. If older entries are much larger than newer ones, that eighth can still pass the limit.

**Test.** `a_deep_page_asks_for_no_more_than_one_read_may_hold` and `the_last_page_of_the_longest_feed_is_given`.

**Cost.** A few more rounds near the limit.
