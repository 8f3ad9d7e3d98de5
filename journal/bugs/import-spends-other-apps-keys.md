# An import spent other apps' idempotency keys

**Found by** an independent test of export and import.

**How it showed.** One app was exported from staging and imported into production. Another app there then gave 410 to the first attempts of orders whose keys staging had used.

**The cause.** A receipt did not say whose it was, so an export listed every app's.

**The fix.** Half of a new receipt's fingerprint is a mark and a short hash of its app (`executor/src/owner.rs`), so the ledgers' format is unchanged. An export leaves out those of other apps.

**What is left.** Receipts with no mark, which an earlier release or an import has saved, are listed for every app, and so is one in 65,536 of the rest. As many of an earlier release's have the mark by chance, and are left out. An exact answer needs a new field in receipts, or an app that asks for its keys under the exported app's name too. That would also serve an import under another name.

**The cost.** Arguments are compared by 32 bits. So one reuse of a key in four billion gets the first outcome in place of a 409, and applies nothing.

**Test.** `an_import_spends_no_key_of_another_app_and_leaves_those_that_its_own_has_used`. It also covers a fault that [letting any arguments follow a move](move-uses-up-its-key.md) had brought in: an import did not take a move for a receipt, and would have waited for one until it failed.
