# A member of etcd that had missed a restore stayed out

**Found by** an [independent test of old images](../runs/old-images.md#left-as-it-is).

**Cause.** The restored members counted as having answered, with no vote. So it started its old etcd, which they ignored.

**Fix.** It does not start while most are from the other side of a restore. Once they serve, it sets its files aside and enters as a newcomer.

**Test.** `a_member_that_was_away_during_a_restore_enters_again`.

**Cost.** None.
