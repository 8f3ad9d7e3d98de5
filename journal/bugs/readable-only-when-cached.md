# A value of nearly 32 MiB could be read only while it was cached

**How it showed.** An independent test saw that caches and stores count differently. On real processes, a feed that had grown to 33,400 entries of 1,000 bytes was read whole while it was cached, and got a 422 once it was not.

**The cause.** Both stopped at 32 MiB. But a store counts 8 bytes more for each element, and 18 for a set's, where a cache counts its encoding.

**The fix** (rule 400). A cache keeps no value of 27 MiB or more, which leaves room for that difference in the 250,000 elements that a read may have. So only stores decide what is too large.

**The test** is `rule_400_a_feed_that_a_store_would_find_too_large_is_not_kept`.

**The cost.** Each read of a value between 27 and 32 MiB goes to a store. An independent test's six readers of one 30 MB feed got 42 answers in 10 s, against 685 before. Caches of under 108 MiB never kept them.

That test attacked the fix, and it held.
