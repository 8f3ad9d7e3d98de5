# `hence settings` hid an unknown outcome

**How it showed.** In an independent test, controllers stopped during a change. The command said only that none answered, though the change might have been made.

**Cause.** It asked for the status before it looked at the edit's error, and returned the later error.

**Fix.** It asks only when it will try again.

**Tests.** `a_change_of_settings_whose_controller_falls_silent_has_an_unknown_outcome`.

**Cost.** None.
