# An import spent other apps' idempotency keys

**Found by** an independent test of export and import.

**How it showed.** One app was exported from staging and imported into production. Another app there then gave 410 to the first attempts of orders whose keys staging had used.

**The cause.** A receipt did not say whose it was, so an export listed every app's.

**The fix.** Half of a new receipt's fingerprint is a mark and a short hash of its app (`executor/src/owner.rs`), so the ledgers' format is unchanged. An export leaves out those of other apps.

**The second fix.** Receipts with no mark were still listed for every app, and so was one in 65,536 of the rest. And an app of another name, or a successor, applied a retry again, as its keys hash differently. An export now names its namespaces. An import adds those to its app in the map, and saves each key in every ledger, under a name that only this app derives. Each attempt carries those names, and its ledger looks for them if the key has no receipt of its own. So a key that is listed in vain does nothing. Asking one ledger beforehand was weighed: it costs each call a round trip.

One in 65,536 of an earlier release's receipts has the mark by chance. An export therefore believes no mark up to one past the last receipt that lacks it. It can then miss such a receipt only if that is the last which the earlier release saved, and also begins a piece of the log.

Such an app's calls take a hash and a lookup more for each former name, up to 16. An import saves each listed key once for each ledger. See `an_undated_key_stays_used_in_a_successor…` and `used_keys_follow_an_app_through_other_names…`.

**The cost.** Arguments are compared by 32 bits. So one reuse of a key in four billion gets the first outcome in place of a 409, and applies nothing.

**Test.** `an_import_spends_no_key_of_another_app_and_leaves_those_that_its_own_has_used`. It also covers a fault that [letting any arguments follow a move](move-uses-up-its-key.md) had brought in: an import did not take a move for a receipt, and would have waited for one until it failed.
