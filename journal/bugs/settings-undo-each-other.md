# Two changes of the settings undid each other

**How it showed.** Two `hence settings` for different settings ran at once. Both succeeded, and one change was gone.

**The cause.** The command sent back all the settings that it had read.

**The fix.** The edit says which settings it was made from, and is refused if they have changed. The command then reads them again and repeats.
It also sends a change that seems to be none, as the controller that it read from may be behind.

**Test.** `an_edit_of_the_settings_does_not_undo_one_that_it_has_not_seen`.

**What it cost.** `Edit::Settings` has changed.

An independent check added `settings_that_are_changed_at_once_all_take_effect`, for the command's repeats.
