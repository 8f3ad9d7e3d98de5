# A deploy failed while one of three storage nodes was down

**How it showed.** An independent check killed a ledger's leader in a cluster with three storage nodes. A first deploy of an app with a feed then failed after 30 s, as did every later one. It used to succeed at once.

**Cause.** Rule 78 had come to wait for each leader or its successor, [so that old code cuts no feed](old-code-cuts-a-feed.md). With two nodes left there is no successor.

**Fix.** Members report whether they have sealed their epoch. A leader whose epoch is sealed can save nothing, so no deploy waits for it.

**Test.** `a_feed_is_deployed_while_any_storage_node_is_down`.

**Cost.** `LedgerReport::is_sealed` is new.

**A review of the code** found that a reprieve could let that leader go on by its old map, if it came back while the registry was down. A request that began before the deploy then cut the feed.
Its plea now carries its `keep`s (a new field of `Step::Resume`), and a backup that knows of a later one does not unseal (rule 312, `rule_312_a_leader_that_has_missed_a_keep_is_not_unsealed`).
So that reprieve waits until the leader has heard a controller.

An independent check deployed on real clusters with a leader frozen, with etcd frozen over a leader's death, with up to three of four storage nodes killed under `--recover-after-s`, and straight after `hence up`.
None took over a second. With every member down, [a rollback failed](rollback-fails-in-an-outage.md).

An independent review read the code of rule 312 and checked its test, but did not attack it on real processes.
