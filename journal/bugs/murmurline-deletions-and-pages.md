# Murmurline's deletions and pages gave wrong results

**How it showed.** A deleted account's hidden posts came back as placeholders, its imported posts stayed in view, and twenty of its replies hid older notifications. With concurrent posters, pages skipped and repeated posts.

**The cause.** Filters passed any card without a text. Only listed posts were erased. Notifications were cut to twenty before they were filtered. An inbox, which is in the order of commits, was read as if in that of ids.

**The fix.** Filters drop placeholders too. A post counts as deleted once its account is. Notifications page on until twenty show. The whole inbox is merged by id.

A function cannot list a family's ids, so an imported post stays stored, though unseen, until `migration.ts` has run. Outboxes had [the same fault](murmurline-outbox-out-of-order.md).

**Tests.** `end_to_end/murmurline.rs`.

**What it cost.** Every timeline reads all 200 entries of its inbox, and not 25. With the same program, 68,000 users and 2,000 requests a second, the cluster took 1,532 MB, against 1,379 MB with the app as it was. The host was too busy to compare CPU. Reading only until ids are a request's time limit older than the page would be cheaper, but is wrong under a wrong clock or after an import.

**Found by** an independent test.
