# A store that heard no controller dropped the last copy

**How it showed.** In a scripted test, a store had sound rows set aside and no room to take them back. It lost touch with the controllers, and the other two replicas then lost their disks.
After `--repair-after-s` it dropped its rows, and every key was gone.

**Cause.** A store drops rows for room once a pulse says that other replicas are whole (rule 94). It kept the last pulse for ever. Since rule 221, even rows that can be read were dropped so.

**Fix** (rule 222). A pulse counts for that only for two seconds after the heartbeat that it answers. This holds for disputed rows too.

**Tests.** `rule_222_a_store_that_hears_no_controller_drops_no_rows` failed without the fix. `replicas_whose_rows_find_no_room_do_not_drop_them_on_each_others_word` always passed:
a store needs two others that are synced past its own rows, so the one with the newest rows keeps them.

**Cost.** A full store makes no room while it hears no controller. No format or message has changed. A disk that is lost in the few seconds before a drop is still not known of.
