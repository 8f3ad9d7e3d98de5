# Removes were skipped beside a plain read

**How it showed.** An independent tester had 2,000 callees each remove a member with `onlySeen` and an old token, and read a cold key. The request got a 200, and 842 members were left. No fault was needed, and 500 callees were enough.

**Cause.** What calls asked for while a read was under way was dropped, for them to say again, unless every one of them awaited a rerun. A remove can say it again only by running again.
So those behind the first turn's calls used up one of their 8 reruns in each trip, and then covered only the token's snapshot. [The earlier fix](bug-search-for-a-large-read-skips-removes.md) knew only of wants that a too-large read drops.

**Fix** (rule 353, widened). The wants are kept, and asked for at once, if any waiting call is to run again. No call is resumed meanwhile, so that ends. A too-large read must still drop them, and still makes up for it.

To give another rerun for every dropped want was considered instead. But a function that removes from a new set in each run, while its callee's read is under way, would never end.

**Tests.** `rule_353_plain_reads_use_up_no_reruns_of_the_removes_beside_them`, which left 641 of 900, and `callees_that_read_and_remove_from_another_set_in_each_run_still_end`.

**Cost.** Plain reads beside a call that is to run again wait for its wants too: a trip more, and another for every 16,384 wants.
