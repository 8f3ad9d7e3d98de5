# A second `backup start` cut the window to a week

**Who found it.** An independent test of the backup.

**How it showed.** A backup kept 90 days. `start` was run again to change another option, and all but the last week was deleted.

**The cause.** Options that were left out got their defaults.

**The fix.** They keep the running backup's values. `stop` drops those from the map, so each commit notes them too. A stopped backup of an earlier release has no such note, and keeps as much as it holds, or a week.

**The test.** `an_option_that_is_left_out_keeps_its_value_even_after_a_stop`.

**The cost.** Commits have one more field, with a default.
