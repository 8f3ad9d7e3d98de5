# Murmurline's deletions and pages gave wrong results

**How it showed.** A deleted account's hidden posts came back as placeholders, its imported posts stayed in view, and twenty of its replies hid older notifications. With concurrent posters, pages skipped and repeated posts.

**The cause.** Filters passed any card without a text. Only listed posts were erased. Notifications were cut to twenty before they were filtered. An inbox, which is in the order of commits, was read as if in that of ids.

**The fix.** Filters drop placeholders too. A post counts as deleted once its account is. Notifications page on until twenty show. The whole inbox is merged by id.

A function cannot list a family's ids, so an imported post stays stored, though unseen, until `migration.ts` has run. An outbox is still read as sorted, which it is unless one user's `post`s overlap; `myPost`'s cannot.

**Tests.** `end_to_end/murmurline.rs`.

**What it cost.** Every timeline reads all 200 entries of its inbox, and not 25. That was not measured.

**Found by** an independent test.
