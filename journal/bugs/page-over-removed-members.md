# A page over removed members held up a store's other reads

**How it showed.** A review found that after 3 million removes, a page of that set took about 0.4 s of the serving thread.

**Cause.** A page is bounded by what it returns, and tombstones return nothing.

**Fix.** After 1,000 tombstones, or as many removes that are not folded yet, the read counts as cold, so a worker does it.

**What stays.** The worker still goes through them all, [once](../memos-on-a-fleet.md#a-users-past). The serving thread still lists a key's unfolded
changes for the worker, as for any cold read. They are bounded by a quarter of the store's memory.

**Tests.** `a_page_that_begins_with_very_many_removed_members_is_left_to_a_worker`, and the same for `unfolded_removes`.

**Cost.** Such a page goes over its first 1,000 tombstones up to four times. Not measured.
