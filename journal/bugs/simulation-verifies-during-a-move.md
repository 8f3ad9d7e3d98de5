# The simulation took a ledger's move for a lost copy

The fault was the check's. No node was changed.

**How it showed.** The simulation found it, in a run of unused seeds: at 742c68c, 11007828 failed with "ledger 0 has 2 of its 3 copies".

**The cause.** The cluster was whole at 5.21 s, and `verify` began. At 5.26 s the ledger moved, and a learner became a member. It had fetched its last two pieces by then, but they waited for the disk
behind the removal of 72 trimmed files. A simulated disk does one chore in two turns of its node, which on an idle node is under 30 a second. (A real disk has a thread for them.)
So the newcomer was whole only at 8.06 s. `verify` asks twelve times, and had last asked at 7.83 s.

Both were right. A copy is not whole until it is written, and `a_copy_runs_a_few_pieces_ahead_of_a_busy_disk_and_is_whole_only_once_they_are_written` demands this very finding of `verify`.
The check said that a copy on the move is reason to try again, but it excused a ledger's missing copy only after rot. It relied on every move ending within those twelve tries.
The check, the disk and the rule are all older than 4371b8c.

**The fix** (`sim/src/history/newcomers.rs`). `verify` is tried again if the only missing copies are of members that joined during that run of it, answered it, and never said that they were whole.
It must still pass within the same 30 s. The next run excuses that member no more. Any other missing copy fails the seed at once, as before: an old member's, a silent newcomer's, or that of one which had been whole.
No message, limit or timing changes, so no seed changes its meaning.

**Tests.** `a_newcomer_that_is_still_copying_excuses_its_own_copy_alone` and `no_other_missing_copy_is_excused`. The seed fails without this change, and passes with it.

**Not done.** A faster simulated disk, or more tries, would have changed the test's timing and left the race.
