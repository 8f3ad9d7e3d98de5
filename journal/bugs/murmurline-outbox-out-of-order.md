# Murmurline's pages skipped a famous author's post

**How it showed.** An author has over 10,000 followers, so the later ones pull from its outbox. Two calls of `post` overlap, and the lower id is saved last. A page then lacks the higher one, and the next page begins below it.

**The cause.** `mergeNewest` stops at a feed's first entry that is too low, so it needs entries that grow. An outbox is in the order of commits.

**The fix.** A memo for each pulled author lists the entries that lie behind a lower one, and the merge is given those too. No data changes, so imported outboxes are covered.

A guard on `post` would keep outboxes sorted. But a deploy refuses a mutation that gains a guard, so no running Murmurline could take it.

**Test.** `pages_give_each_post_once_in_whatever_order_they_reached_an_outbox`, which was an expected failure until then.

**What it cost.** A timeline makes one memo lookup for each pulled author, and a cache holds up to 200 entries of such an outbox, and not 25.

**Found by** reading, while [the inbox's fault](murmurline-deletions-and-pages.md) was fixed.
