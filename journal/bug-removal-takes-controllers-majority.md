# Removing a controller stopped all service

**How it showed.** With one controller of three dead, `hence node remove` of a live one succeeded, and every call got 503.

**The cause.** Only the removal of the last controller was refused.

**The fix.** Any edit that takes a controller away, also a join without that role, needs most of those that would be left to be up.

**Test.** `no_removal_leaves_most_controllers_down`.

**What it cost.** Nothing.
