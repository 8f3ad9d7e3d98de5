# Reverse pages passed every removed element

**Found by** an independent test of bursts.

**How it showed.** A map was a queue that was read from its end, with 10,000 fields a second put and deleted. Nine reads in ten got 503.

**The cause.** A store looked up a key's gaps only for forward pages.

**The fix.** Reverse pages use them too.

**What is left.** The case still failed in its one run afterwards, with no 503 but a median of 1.4 s. On the same busy machine its forward form failed too: in four runs of five before these changes, and four of six after.
The likely cause, from reading the code, is that a page which is over 1,000 removes behind goes to a worker with a copy of all the key's recent changes. That takes long enough to leave the next page as far behind.

**Tests.** `so_it_is_if_the_queue_is_read_in_reverse`, and `rule_631_a_page_jumps_no_member_at_any_snapshot` in both directions.

**What it cost.** A reverse page looks in the table of gaps, as a forward one does.
