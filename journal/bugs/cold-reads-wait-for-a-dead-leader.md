# Cold reads can wait for a dead leader while etcd is down

**How it showed.** In a whole run of `hence-check`, etcd and two storage nodes were killed for 18 s. Writes may wait then, but reads should not. Six waited until the healing,
while others were answered. Caches logged that stores were behind. Nothing was lost, and no answer was wrong.

**Cause.** A leader sends a closed time to each follower in turn. If it dies between a relay and a store, caches are a tick ahead of that store, which cannot answer their misses.
The next leader sends the rest, but without the registry there is none. The test shows this; that it is what happened in the run is an inference from the logs.

**Fix.** The leader sends each closed time to its backups first (rule 230). All that it has closed is saved, and so is in their logs. A backup now serves a detour from its own log, as far as
that time, in place of passing the leader's stream on. So followers come level within a few seconds, whether the leader lives or not, and so does a store that restarts meanwhile. A backup with nothing
new is silent, so that followers try the other one too. It serves only while it is the process that the epoch names.

**What that left.** The leader does not wait for the backups to hear. If the network loses that message to every backup that survives, and to the stores, but not to a relay, reads wait as before.
A backup cannot work the time out: its log is the same whether or not the leader had closed it, and the leader may have had another batch in flight. Asking followers fails if the relay died with the leader.
Waiting for both backups would close the gap, but put a round trip and their syncs for other ledgers into every tick, and so into every barrier. That was not tried.

**Tests.** `cold_reads_go_on_if_a_leader_dies_between_relays_and_stores_without_the_registry`, and `a_backup_serves_what_its_dead_leader_had_closed_and_nothing_that_was_in_flight`.

**Cost.** `Step::Closed` is new: two more small messages a tick from each leader, which wake its backups. Their CPU time was not measured.

**Two tests rested on a coin.** They stopped a cluster 100 ms after its founding, while two nodes' first epoch was still to be written, and passed only because the seed let that write finish.
The new message changed the draw. Those nodes then look emptied, but only because the tests' disks lack the note that a real node joins with. The tests keep their timing, and put that note on a disk that has no epoch yet.

**An independent check** found no way for a backup to say what its leader had not. In 19 of 60 seeds of the simulation a backup served records. Three faults were put in: leaving out a record, closing a tick too far, and serving the
batch in flight. The first two each failed two of the first 30 seeds, and the last one of 60. The check of closed times had passed over detours, and now covers them. `a_backup_that_has_restarted_from_an_old_image_serves_nothing` is new.

It found one new delay. A backup that had yet to copy the next records sent empty messages, which kept its follower from trying the other backup. It is now silent: `a_newcomer_is_silent_on_a_detour_until_it_has_copied_the_next_records`.

## Backups that missed the last word

**Fix.** A follower that turns to a backup now passes on the last closed time that it heard, with the last saved entry that came with it. It tries both backups in turn, so the one that is furthest ahead brings the rest level.

**Why it is safe.** The word is a leader's, and says that an entry is saved and that there is no other up to the closed time. A follower passes on only a word that moved its stream, as a leader echoes any starting point.
The word may be a later epoch's. So the backup takes it only if it is the process that its epoch names, its log reaches that entry, it has no entry between the two, and the time is within its reservation. It then serves just what that leader would.

**Tests.** `cold_reads_go_on_if_a_leader_dies_unheard_by_its_backups_without_the_registry`, `a_backup_that_missed_the_last_closed_time_takes_a_followers_word_for_it` and `a_backup_takes_no_followers_word_that_its_log_contradicts`.

**Cost.** `Publish::Detour` has one more field, from level 2.

**What is left.** Reads still wait if every follower that heard the word dies too, after passing it to a cache. Controllers are followers too, so the word must also have missed all of them.
`known_issue_cold_reads_wait_if_the_only_relay…` shows it.
