# Cold reads can wait for a dead leader while etcd is down

**Open. No fix has been tried.**

**How it showed.** In a whole run of `hence-check`, etcd and two storage nodes were killed for 18 s. Writes may wait then, but reads should not. Six waited until the healing,
while others were answered. Caches logged that stores were behind. Nothing was lost, and no answer was wrong.

**Cause.** A leader sends a closed time to each follower in turn. If it dies between a relay and a store, caches are a tick ahead of that store, which cannot answer their misses.
The next leader sends the rest, but without the registry there is none. The test shows this; that it is what happened in the run is an inference from the logs.

**What a fix needs.** Backups have the records, so they could serve streams while a ledger has no leader. They would have to learn each closed time before any follower does, or be shown proof of it.
Reading at an older snapshot is not enough, as tokens and floors may already hold the newer one.

**Test.** `known_issue_cold_reads_wait_if_a_leader_dies_between_relays_and_stores_without_the_registry`.
