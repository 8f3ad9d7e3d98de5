# Removes were skipped beside a plain read

**How it showed.** An independent test had 2,000 callees each remove a member with `onlySeen` and an old token, and read a cold key. The request got a 200, and 842 members were left. No fault was needed, and 500 callees were enough.

**Cause.** What calls asked for while a read was under way was dropped, for them to say again, unless every one of them awaited a rerun. A remove can say it again only by running again.
So those behind the first turn's calls used up one of their 8 reruns in each trip, and then covered only the token's snapshot. [The earlier fix](search-for-a-large-read-skips-removes.md) knew only of wants that a too-large read drops.

**Fix** (rule 353, widened). The wants are kept, and asked for at once, if any waiting call is to run again. No call is resumed meanwhile, so that ends. A too-large read must still drop them, and still makes up for it.

To give another rerun for every dropped want was considered instead. But a function that removes from a new set in each run, while its callee's read is under way, would never end.

**Tests.** `rule_353_plain_reads_use_up_no_reruns_of_the_removes_beside_them`, which left 641 of 900, and `callees_that_read_and_remove_from_another_set_in_each_run_still_end`.

**Cost.** Plain reads beside a call that is to run again wait for its wants too: a trip more, and another for every 16,384 wants.

**An independent test** found one more form: up to 2,800 of 8,000 members were left by a request that also read 150 MB through a cache of 8. A job drops its copies once they weigh 64 MiB, and so
dropped the inserts before their removes ran again. Those are now kept apart (`rule_353_what_a_remove_has_asked_for_outlasts_heavier_copies`). That alone still left 161 in one run of two, for a reason that was not traced,
so a run in such a job also uses up no rerun. Five of six runs then left none, and one, on a crowded host, got a 504. The cost is that a function which reads that much, and removes from other sets in each run, gets a 504, where it used to get a 200 that might leave the add.
That is open, as `known_issue_a_remove_of_another_name_in_each_run…`. A second test suggests that the 161 were answers cut short at 60 MiB, so that only those need give a rerun back; that was not tried.
In 20,000 removes, that test saw none cover more or less than its token had seen.

**That was then tried.** Only an answer that lacks a copy which was asked for now gives a rerun back. So a remove of another name in each run is refused after eight, as without the heavy reads
(`a_remove_of_another_name_in_each_run…`). The load of 150 MB was not run again, but a remove that is out of reruns can no longer leave its member: its request is refused.
