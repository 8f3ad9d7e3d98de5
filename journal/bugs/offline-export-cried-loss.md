# An offline export reported a loss after a failover

**Found by** an independent test of exports.

**How it showed.** If the cluster stopped just as a failover was recorded, the report said `whole: false`, though the export had every write.

**Cause.** Only a log of the map's epoch counted as going to the end, and none had entered it yet.

**Fix.** If every member's disk is there, has the last epoch's end and has not entered the new one, that has saved nothing, and their logs count. With a member missing the report still assumes the worst.

**Test.** `an_epoch_that_is_only_in_the_map_is_no_loss_unless_its_members_are_missing`.

**Cost.** None is known.
