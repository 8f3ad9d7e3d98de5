# Backups that thawed with their leader replaced it

**How it showed.** In [the third check](runs/promises-third-check.md), every storage node was frozen for 32 s. As they thawed, backups sealed three ledgers within a tenth of a second. Each got a newcomer,
which had hundreds of megabytes to copy, and `hence verify` passed only after 10.4 s.

**Cause.** A leader does not count the time for which it was itself stalled against its backups. A backup did count it against the leader.

**Fix.** A backup that finds its deadline long past begins its wait again, once for each silence (rule 231).

**Test.** `backups_that_were_frozen_with_their_leader_give_it_time_to_wake_too`.

**Cost.** A backup that was frozen for over 0.6 s replaces a silent leader about 130 ms later. One whose connections show the leader to be gone does not wait.
