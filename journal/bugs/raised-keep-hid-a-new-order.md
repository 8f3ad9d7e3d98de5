# A deploy that raised a feed's `keep` hid that it also made the feed ordered

**Found by** an independent reading of deploys. It was shown only in a unit test, as it needs a ledger that lags between two maps.

**How it would show.** An append of the old code drops a greater entry from the feed, which the new code has just added.

**The cause.** A higher `keep` is announced by putting the new declaration among the retired ones. The deploy then compared the new order with that, saw no change, and did not wait for every ledger to hear of it (rule 674).

**The fix.** It compares with the live declaration.

**The test.** `rule_674_a_feed_that_becomes_ordered_as_its_keep_is_raised…`.
