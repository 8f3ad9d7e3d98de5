# A recovered ledger went on below times that the stores had passed

**How it showed.** The simulation destroyed two members of a ledger, put an old disk on the third, and ran `hence ledger recover`. Cluster time
was 13 s ahead of the date, as it is after failovers or after the clocks have been set back. The replicas of a range then differed for good.

**Cause.** With the true reservation lost, the new epoch began two seconds above the proposer's own clock. That node had restarted, and knew
only the date and its old log. So the recorded loss ended before the last records that were lost, and stores that had those went on as if they
lacked nothing. By reading, a write that is stamped into the time which stores have passed gets its 200 and is never taken in.

**Fix** (rule 175). Each store reports the highest time that it knows to be closed. Controllers pass on the highest that they have heard, or followed
themselves, and a recovery begins above it.

**What stays.** If every controller has restarted too, a store that has been down since before that cannot be heard. The guide says to start every store first.
Where another replica was up, such a store gives way and copies what it would skip (`a_store_that_was_down_and_ahead_of_a_recovered_ledger_copies_what_it_would_skip`).
Where none was, its rows are kept, and it never takes in the writes that were stamped below their time: `known_issue_a_write_is_skipped_if_every_replica_was_down_and_ahead_of_a_recovery`.
That takes cluster time that is further ahead of the date than the stores have been down. No running node can tell this from a run in which those stores are not ahead, so no choice of a time is safe.
The command could refuse until every range has a replica up, or a store that returns could replay the new epoch over its rows. Neither has been tried.

**Tests.** `rule_175_a_recovered_ledger_goes_on_above_what_followers_have_passed`, and the simulation's series `--focus losses`.

**Cost.** `Report` and `Pulse` each have a new field, `closed`. Speed was not measured.

**An independent check** set a local cluster's clocks back by 100 s, wiped all of a ledger's members and recovered it. The next write was taken in, the replicas agreed, and no cache or memo showed a lost write.
The same held with no change to the clocks. With a block damaged on every store as well, both commands brought every key back to be read.
