# A leader whose link dropped large packets stopped large writes

**How it showed.** With a wrong MTU on a leader's link, a write of 4 KB got 503 for as long as that lasted.

**Cause.** The attempt never reached the leader, directly or by way of a backup. So batches stayed small, and the backups saw nothing wrong.

**Fix.** A backup that has gone on passing attempts on for 2.5 s, with no verdict on any, seals the epoch. As a backup the same node would be late with the first
large batch, and is replaced in the usual way.

**Test.** `a_leader_that_no_attempt_reaches_is_replaced_and_one_that_answers_detours_is_not`.

**Cost.** Such writes still wait about four seconds. A leader so overloaded that it answers no detour for that long is now replaced; not measured.

**An independent check** found that one detour lost with its connection, and another three seconds later, replaced a sound leader. The last detour now has the usual
timeout in which to be answered (`one_detour_that_is_lost_with_its_connection_replaces_no_leader`). A leader whose queue is full answers at once, and so is not suspected; that is by reading.
That adds about 0.6 s to the wait. With it or without, about a third of such writes took 11 to 14 s and not 5 (2 of 6 runs, and 3 of 8).

**Why it sometimes took twice as long.** The bad link was also a controller's or etcd's, so the backup's proposal was held up. The old leader was reprieved, and led the next epoch
too, whose backups began their 2.5 s again. A backup now remembers whom it sealed against, and gives that leader only the usual timeout for the next detour
(`a_deaf_leader_whose_backups_proposal_was_lost_is_replaced_at_the_next_detour`).
Eight runs then took 5.6 to 8.3 s.
