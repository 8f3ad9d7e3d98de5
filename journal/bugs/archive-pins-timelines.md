# Murmurline's archived threads pushed newer posts off timelines

**How it showed.** An independent test had an account with 10,000 followers archive 20 threads with ids such as `old-001`. Later followers then saw only those, and no new post by anyone.

**The cause.** `archive` appended any id to the author's feeds. A timeline merges feeds by id, and needs ids that grow with time. Old ids of the right form, archived after newer posts, broke that order too.

**The fix.** A thread goes into a feed only if its id has a time, and is later than that feed's newest. The others can still be read by `thread`.

**The test** is `archived_threads_push_no_newer_post_off_a_timeline`.

**The cost.** Two more reads in `archive`.

An independent test attacked the fix on real processes.
