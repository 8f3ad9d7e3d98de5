# A leader whose link dropped large packets stopped large writes

**How it showed.** With a wrong MTU on a leader's link, a write of 4 KB got 503 for as long as that lasted.

**Cause.** The attempt never reached the leader, directly or by way of a backup. So batches stayed small, and the backups saw nothing wrong.

**Fix.** A backup that has gone on passing attempts on for 2.5 s, with no verdict on any, seals the epoch. As a backup the same node would be late with the first
large batch, and is replaced in the usual way.

**Test.** `a_leader_that_no_attempt_reaches_is_replaced_and_one_that_answers_detours_is_not`.

**Cost.** Such writes still wait about four seconds. A leader so overloaded that it answers no detour for that long is now replaced; not measured.

**An independent check** found that one detour lost with its connection, and another three seconds later, replace a sound leader (`known_issue_one_detour_that_is_lost_…`). That costs one failover.
Giving the last detour the usual timeout mended it, but the large write then took 14 s and not 5 in two runs of six, for a reason that was not traced. So that was undone. A leader whose queue is full answers at once, and so is not suspected; that is by reading.
