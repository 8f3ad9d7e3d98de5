# A store that heard no controller dropped the last copy

**How it showed.** In a scripted test, a store had sound rows set aside and no room to take them back. It lost touch with the controllers, and the other two replicas then lost their disks.
After `--repair-after-s` it dropped its rows, and every key was gone.
An independent check of [an earlier fix](repairs-stall-on-full-stores.md) found it.

**Cause.** A store drops rows for room once a pulse says that other replicas are whole (rule 94). It kept the last pulse for ever. Since rule 221, even rows that can be read were dropped so.

**Fix** (rule 222). A pulse counts for that only for two seconds after the heartbeat that it answers. This holds for disputed rows too.

**Tests.** `rule_222_a_store_that_hears_no_controller_drops_no_rows` failed without the fix. `replicas_whose_rows_find_no_room_do_not_drop_them_on_each_others_word` always passed:
a store needs two others that are synced past its own rows, so the one with the newest rows keeps them.

**Cost.** A full store makes no room while it hears no controller. No format or message has changed.

**An independent check** found the same at the other end. A controller that thawed answered fresh heartbeats with what it had worked out before it froze, and then went by the
heartbeats that had lain in its sockets. So it vouched for stores that had been lost meanwhile, however long ago. For two seconds after a pause it now vouches for none (rule 330).
`rule_330_a_controller_that_thaws_does_not_vouch_for_stores_that_were_lost_meanwhile` failed without that. It shows the pulse; the drop that follows was not run.
A full store waits that much longer to make room. No format or message has changed.

**Still open.** A disk that is lost in the few seconds before a drop is not known of. No message can close that: the store hears just the same if the disk is lost a moment after the drop.
So it is a form of [the drop itself](crowded-store-drops-sound-rows.md), which leaves two copies: `known_issue_a_long_loss_of_some_files_for_lack_of_room_…`.

An independent review read the code of rule 330 and checked its test, but did not attack it on real processes.
