# A recovered ledger went on below times that the stores had passed

**How it showed.** The simulation destroyed two members of a ledger, put an old disk on the third, and ran `hence ledger recover`. Cluster time
was 13 s ahead of the date, as it is after failovers or after the clocks have been set back. The replicas of a range then differed for good.

**Cause.** With the true reservation lost, the new epoch began two seconds above the proposer's own clock. That node had restarted, and knew
only the date and its old log. So the recorded loss ended before the last records that were lost, and stores that had those went on as if they
lacked nothing. By reading, a write that is stamped into the time which stores have passed gets its 200 and is never taken in.

**Fix** (rule 175). Each store reports the highest time that it knows to be closed. Controllers pass on the highest that they have heard, or followed
themselves, and a recovery begins above it.

**If the controllers have restarted too,** a store that has been down since before that cannot be heard. A review of the code found this.
Where another replica was up, such a store gives way and copies what it would skip (`a_store_that_was_down_and_ahead_of_a_recovered_ledger_copies_what_it_would_skip`).
Where none was, its rows were kept, and it never took in the writes that were stamped below their time. That takes cluster time that is further ahead of the date than the stores have been down.

**Second fix** (rules 300 and 302). Each controller notes the highest closed time in its folder, once a second, and reports it to the others. A recovery begins two seconds above that.
Stores may have gone on after every controller had stopped, so the command also refuses while most of a range's replicas are down and none has told its time. `--without-down-stores` overrides that.
It does not refuse if a store has rows and no part in the map, as a restored map may name only replicas that are long gone.
An independent test found that a store which was replaced earlier, and is back with its old rows, lifts the refusal in the same way. Its time is old, but the command has no true time to compare that with.
A first form refused for one replica that was down. That stopped ordinary recoveries of new clusters, whose stores had yet to fold and so had no time to tell.

**What stays.** The stores must have got further than any controller's note, and the refusal must not apply: the flag was given and the stores return all the same, or the map is a restored one, or such a store is up,
or the range's two other replicas were wiped, or the replica that was heard fails before the loss is settled. The test is `known_issue_a_write_is_skipped_if_every_replica_outlasted_the_controllers_and_is_ahead_of_a_recovery`.
No running node can tell that from a run in which those stores are not ahead, so no choice of a time is safe.

**An attempt that failed: the store goes back for the writes.** A store that found every ledger recovered below its rows, in epochs that it had not seen, moved its checkpoint back
to just inside the loss and followed from there. It was built and run in the store's scripted cluster, which has one ledger. None of it is kept.

- The known issue's test then passed, once the scripted ledger listed its recoveries in `Epoch::forced`, as a real one does.
- A store that was only cut off still skipped the write, and replicas that had stopped at different times differed. Both were mended: the first by opening its disk again, the second by settling the loss on each replica's newest record.
- With writes of every kind, no replica was left with a whole copy. The rows now held stamps above those of later records, and a key's versions are taken to be in order of stamp. Twelve seeds passed once their fold no longer relied on that.
- **What stopped it:** a set's member that only the stores had kept could be read, but a later remove did nothing, for good. A remove cancels the inserts in its writer's view, and this insert was stamped in the future.
  The same remove worked once cluster time had passed that stamp. By reading, a put of versions fails to replace a kept one in the same way, and `Adds` relies on the order of its stamps too. So an acknowledged write was still without effect.
- `a_ledgers_loss_costs_only_what_no_store_had_and_leaves_the_replicas_alike` also failed with it, at seed 8. That was not traced; the changed script, which listed holes as recoveries too, may be the cause.

Nor did it cover a recovery in which some ledger loses nothing, as that one's records would be folded twice.

**Not built.** A recovered ledger could refuse writes to a range until one of its replicas has been heard, and then leap above that replica's time.

**Tests.** `rule_175_a_recovered_ledger_goes_on_above_what_followers_have_passed`, two named `rule_300_…`, `rule_302_…`, and the simulation's series `--focus losses`, whose controllers keep no note.

**Cost.** `Report` and `Pulse` each have a new field, `closed`. A controller's folder has a new file of 16 bytes, `closed`, which a thread of its own syncs once a second.
A recovery that used to go on without any replica of some range now waits 10 s and needs the flag. Speed was not measured.

**An independent check** set a local cluster's clocks back by 100 s, wiped all of a ledger's members and recovered it. The next write was taken in, the replicas agreed, and no cache or memo showed a lost write.
The same held with no change to the clocks. With a block damaged on every store as well, both commands brought every key back to be read.

An independent test attacked rules 300 and 302 on real processes.
