# A guarded write was saved after an import that it had not seen

**Found by** an independent test of pairs of features.

**How it showed.** A guarded mutation read a family of bans, and wrote an order. An import of bans ended while it ran. A query saw the ban and no order, and then the order was saved.

**The cause.** A ledger told an app's attempts by whether they wrote to one of the import's families. That list had come to leave out families with an open index, and never had the
jobs of a running app. So on 424dc34a too, a mutation whose only write was a job slipped through.

**The fix.** Every guarded attempt names its app, so the ledger goes by that.

**The test.** `rule_363_an_import_holds_its_apps_guards_whatever_they_write_and_no_other_apps`.
