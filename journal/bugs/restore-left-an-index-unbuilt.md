# A restore left an index unbuilt for most of a minute

**Found by** running an independent case that restores a backup at many dates around an import. Each date at which the import had closed the index took it 30 s of retries.

**How it showed.** The restored cluster gave `503 index_not_built` to every call that read the index.

**The cause.** The command that had closed it was gone with the old cluster. The controllers could not know that, and waited their usual 45 s for it.

**The fix.** `hence restore` ends by building every unbuilt index, as `hence storage delete` does. A build that fails is reported and left to the controllers, since the restore itself has ended.

**The test.** `a_restore_builds_an_index_that_was_unbuilt_at_its_date`.

**The cost.** The command returns only after those builds, though the cluster serves meanwhile. In the foreground it at first heeded Ctrl-C only after them, as did `hence dev`. Both now build on a thread that they can leave: `a_restore_heeds_an_interrupt_while_it_builds_an_index`. An import that is then run again builds them a second time.
