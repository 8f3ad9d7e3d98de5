# A late edit brought back a revoked key

**How it showed.** A controller froze with `hence key --new` in its socket. The command succeeded elsewhere, and the key was revoked. The controller thawed, and added it again. An old deploy came back in the same way.

**The cause.** An edit's deadline ran from when it was read, and nothing told a copy from the original. So a command's own second try could also undo what was done after its first.

**The fix** (rule 84). An edit carries a ticket. That quotes the controller's clock from the status just before, and the deadline runs from there. It also has an id, and the map remembers the last 64 that were carried out.
A copy is answered as done. One that could have been forgotten is refused. The id holds where the clock does not, as on a machine that was suspended. Joins have only the deadline.

**Test.** `an_edit_that_comes_late_or_again_does_not_undo_a_later_one`.

**What it cost.** A new command, a field in `Status`, and up to 2 KB in the map; an older map reads that as empty. An edit that changes nothing now writes the map too.
