# Murmurline's older pages skipped posts

**Found by** an independent test of Murmurline's privacy.

**How it showed.** Beyond the 200 posts that an inbox keeps, pages went on with a famous account's posts alone, and skipped 100 of 400.

**The cause.** Each feed drops its own oldest entries, and pages were merged from whatever was left.

**The fix.** Pages are cut from the newest 200 of all the feeds, which every feed has whole. Finding each full feed's oldest entry would let some readers go further, but could read 8,000 feeds whole.

**Tests.** `pages_end_where_an_inbox_has_dropped_posts_though_an_outbox_goes_on`.

**What it cost.** A later page merges 200 ids in place of 20, and nobody can page beyond those. The first page is as before.
