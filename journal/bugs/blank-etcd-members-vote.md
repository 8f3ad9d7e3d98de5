# Members of etcd with empty disks voted

**How it showed.** One of five machines went down, and later the rest lost power. Two came back with empty disks, ahead of the two that
had the newest map. With the stale one they were a majority. The map went back in time, and 50 acknowledged barriers read as 0.

**Cause.** `hence etcd` started etcd as a founder whenever its folder was empty. It then had its old id, and none of its old promises.

**Fix** (rule 75, `commands/etcd.rs`). With an empty folder, etcd is not started until every member has said that its disk is empty too, or
until a majority has removed the old member and added a new one. A folder with a leader's entries is started as `existing`, so etcd never founds by itself.

| Also considered | |
|---|---|
| Wait only if the cluster's folder has noted controllers | A copy made before the first start has not |
| A flag for founding | It stays in the unit file, and is there when the disk is lost |
| Join under an id that an operator has added and that looks unused | A member acknowledges entries a moment before it is listed as started. So it is always replaced |

**Test.** `registry::two_empty_disks_and_a_stale_one_are_no_majority`, on real etcd. Before the fix the three answered with the old value.

**A bug in the first fix.** A founder that asked the others just as they were starting, and found a majority a moment later, had itself replaced.
A new registry was then short of a member or two for five seconds, and `machines_join_in_any_order_and_outlive_the_loss_of_two` failed about once in
forty runs. The list from which a member would be removed is now checked for its own name (`a_founder_that_is_late_does_not_have_itself_removed`).

**Cost.** A new registry needs all its members once, where a majority did. A new reply, `Reply::EmptyDisk`. The tests need `etcdctl`.

**An independent check** killed members during foundings and replacements, and booted two empty ones in random orders, on real etcd. No value was lost,
but a founding [could be stuck for good](cut-short-founding-is-stuck.md).

**Found by** the independent reviews of b050f8b.
