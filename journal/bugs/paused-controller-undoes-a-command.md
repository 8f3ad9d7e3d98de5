# A paused controller brought back a secret that had been replaced

**Found by** an independent test of clocks and pauses.

**How it showed.** `hence secret` was waiting at a controller whose machine was then paused, unseen by its clock. The command said `outcome unknown`, and a later one set another value. When the controller went on, it put the first value back.

**Cause.** Only a deadline by that controller's own clock stopped a late edit.

**Fix.** A controller declines an edit if the map has gained one that may have been sent later. The swap is conditional on that map, so no pause can come between the check and the write. A command that is still running sends its edit again at once. A controller makes its own edits in the order in which they were sent, so those do not hold each other up.

**Test.** `rule_84_an_edit_that_has_sat_out_an_unseen_pause_does_not_undo_a_later_one`.

**Cost.** Commands that run at the same time through different controllers are sent more than once.
