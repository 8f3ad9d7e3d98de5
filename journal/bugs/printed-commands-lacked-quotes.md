# Printed commands lacked their quotes

**Found by** an independent test that built a marketplace.

**How it showed.** `hence state` advised `--family $index/byWord/entries`, of which a shell made another name.

**The cause.** Four messages each built such a command, and one quoted only indexes' families.

**The fix.** They share one function, which quotes any name that needs it.

**The test.** `the_commands_that_delete_dropped_families_can_be_pasted` runs them in a shell.

**The cost.** None.
