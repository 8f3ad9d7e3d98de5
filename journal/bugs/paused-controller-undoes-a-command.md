# A paused controller brought back a secret that had been replaced

**Found by** an independent test of clocks and pauses.

**How it showed.** `hence secret` was waiting at a controller whose machine was then paused, unseen by its clock. The command said `outcome unknown`, and a later one set another value. When the controller went on, it put the first value back.

**Cause.** Only a deadline by that controller's own clock stopped a late edit.

**Fix.** The map notes the subject of each recent edit, such as one app's code or one secret. A controller declines an edit if another on its subject has been made since it was sent. The swap is conditional on that map, so no pause can come between the check and the write. A command that is still running sends its edit again at once.

**What failed first.** The first form declined an edit for any later one, which needed no new field. A deploy beside eight loops of other commands then took up to 7 s, against 0.2 s. Making each controller's edits in order mended that on loopback. But an independent test sent 2 MB of code over a link of 10 Mbit/s, beside one `hence scale` a second, and the deploy never got through.

**Tests.** `rule_84_an_edit_that_has_sat_out_an_unseen_pause_does_not_undo_a_later_one` and `a_deploy_is_declined_only_for_a_later_change_to_the_same_apps_code`.

**Cost.** Commands that change the same thing at the same time are sent more than once. The map is about 1 KB larger, so an upgraded cluster has the fix once it is finalised.
