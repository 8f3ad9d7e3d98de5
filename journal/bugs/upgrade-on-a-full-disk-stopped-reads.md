# An upgrade from 6e8331e6 on a full disk stopped reads

**Found by** an independent test of upgrades.

**How it showed.** The old release answered reads. After the upgrade no app that used jobs did, until there was room.

**The cause.** An app's calls wait until its old expiries are converted, and a ledger with no room even for deletes refused those records. Apps with no expiry waited behind the first that had some.

**The fix.** Apps are converted from the smallest up.
A disk with nothing left cannot take the records: the rest of its ballast keeps time moving, which all reads need. So this release refuses to take over an earlier one's folder whose disk is short of its reserve, and the earlier one goes on serving.

**The test.** `a_cluster_of_6e8331e6_is_not_taken_over_on_a_disk_with_no_room…`. A first guess was that a cluster which takes only deletes refuses the records too. `the_expiries_of_6e8331e6_are_converted_in_a_full_cluster` showed that it never did.

**The cost.** The refusal also meets a cluster whose apps have jobs and no expiries, or that has only one full node. A disk that fills during the conversion still holds that app's calls.
