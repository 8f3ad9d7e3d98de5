# Spares were used too early

**How it showed.** `spares_come_and_go_with_disk_use` failed now and then on busy cores: spares held ranges while the other disks were a third full.

**The cause.** A new cluster brought in every spare as soon as it saw fewer than three other stores, though those were about to join.
With six machines started together, as in that test, that happened in 18 of 25 starts, and since the fix in none. Mostly the spares were let go again in time, but a spare is let go only
while the others would stay below 35%, which is about what the test goes on to write.

**The fix.** Stores that have yet to join are waited for as long as stores that are down: spares found a cluster only once no node has joined for
`--repair-after-s`. Then only as many are brought in as make three machines in two zones.

**Test.** `a_new_cluster_uses_spares_only_for_stores_that_do_not_come`. The flaky test is unchanged, and has since passed 132 of 132 runs on one core.

**What it cost.** A new cluster that has too few stores besides its spares starts 10 s later.
