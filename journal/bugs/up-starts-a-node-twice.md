# `hence up` started nodes twice after a killed command

**How it showed.** `an_interrupted_restore_serves_nothing…` failed once on three crowded cores. It kills `hence restore` as that spawns the nodes, and runs `hence up`.
Six nodes' logs had "it is running already", and the command did not say that the restore was unfinished. Nothing was lost.

**The cause.** A node counts as running once it has locked its byte of `processes.lock`. Commands take turns, but a killed one gives up its turn before its nodes have done so.

**The fix.** A node inherits a shared lock on `starting.lock`, and releases it once it has its byte. Commands that start nodes, or stop them all, wait for that.

**The test.** `up_goes_on_at_once_from_one_that_was_killed…`, from end to end.
