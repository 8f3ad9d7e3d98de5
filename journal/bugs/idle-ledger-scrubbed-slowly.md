# An idle ledger node scrubbed slowly

**Found by** the simulation, in which a node with many receipts did not scrub its disk twice in 30 s.

**Cause.** It kept to 4 MiB/s for the sake of commits, even when there were none.

**Fix.** It reads 32 MiB/s once none of its ledgers has had an entry for two seconds.

**Test.** `a_large_ledger_that_is_idle_is_scrubbed_twice_in_30_s`.

**Cost.** The first write after a lull is likelier to share the disk with a read of 1 MiB.
