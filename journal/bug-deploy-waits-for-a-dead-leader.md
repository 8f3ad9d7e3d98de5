# A deploy failed while one of three storage nodes was down

**How it showed.** An independent check killed a ledger's leader in a cluster with three storage nodes. A first deploy of an app with a feed then failed after 30 s, as did every later one. It used to succeed at once.

**Cause.** Rule 78 had come to wait for each leader or its successor, [so that old code cuts no feed](bug-old-code-cuts-a-feed.md). With two nodes left there is no successor.

**Fix.** Members report whether they have sealed their epoch. A leader whose epoch is sealed can save nothing, so no deploy waits for it.

**Test.** `a_feed_is_deployed_while_any_storage_node_is_down`.

**Cost.** `LedgerReport::is_sealed` is new. A reprieve can still let that leader go on by its old map, until it hears a controller or is deposed for hearing none.
That takes its return while the registry is down, and a request that began before the deploy. It has not been reproduced.

An independent check deployed on real clusters with a leader frozen, with etcd frozen over a leader's death, with up to three of four storage nodes killed under `--recover-after-s`, and straight after `hence up`.
None took over a second. With every member down, [a rollback failed](bug-rollback-fails-in-an-outage.md).
