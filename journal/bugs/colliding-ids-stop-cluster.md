# Chosen ids could stop every app

**How it showed.** Two requests that wrote to 60,000 ids with one XXH3 stopped all stores and relays for over a minute. Such ids take no search to make.

**Cause.** Places and tags have no secret, as all machines must agree on them. Tables in memory were hashed by those alone, and so searched in full for each id.

**Fix.** Tables by key use SipHash of the whole name, and tables by tag a seeded hash of the whole tag: a store's changes, a relay's joined changes and watches, fills and
fetches under way, an executor's overlay, copies and memos, a gateway's refusals and a ledger's open receipts. None of those with a random seed is gone through in order, so seeds replay as before.
A relay looks up each tag once for a replay. A cache's index must go by tag, so it keeps at most 16 keys with one fingerprint, and the others are missed.

**Tests.** `ids_that_share_a_place_cost_about_as_much_as_others` in `crates/sim/tests/read_path/costs.rs` (87 times the CPU without the fix), and unit tests in `overlay.rs` and `shards.rs`.

**Cost.** One SipHash for each key that a store takes in or reads, and that an executor reads under an overlay. A relay's watches of one id's keys no longer lie side by side. Not measured.
Chosen ids can still crowd one range, as one hot key can.

**An independent check** went through every hash table again. One more had keys that users choose, a merge's set of distinct entries, and now has a secret seed. It could only have cost its own call's CPU time, and has no test.
