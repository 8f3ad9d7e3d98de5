# Backups that thawed with their leader replaced it

**How it showed.** In [the third check](../runs/promises-third-check.md), every storage node was frozen for 32 s. As they thawed, backups sealed three ledgers within a tenth of a second. Each got a newcomer,
which had hundreds of megabytes to copy, and `hence verify` passed only after 10.4 s.

**Cause.** A leader does not count the time for which it was itself stalled against its backups. A backup did count it against the leader.

**Fix.** A backup that finds its deadline long past begins its wait again, once for each silence (rule 231).

**Test.** `backups_that_were_frozen_with_their_leader_give_it_time_to_wake_too`.

**Cost.** A backup that was frozen for over 0.6 s replaces a silent leader about 130 ms later. One whose connections show the leader to be gone does not wait.

**An independent check** traced a later failover, half a second after a zone had thawed, which replaced two members of three ledgers. It was not this bug: the backup that began it had not been frozen, and the two leaders were really late.
They took a further 245 and 405 ms to answer its seal, and a cache found one's store overdue as well. A recovery waits only 60 ms for other members once it has three answers, and the thawed former members had answered. So both were left out.
Why they stalled is not in the logs; twelve machines shared three busy cores. It is a case of [failovers in vain](failovers-feed-each-other.md), and the ledgers had leaders again within 0.2 s.
