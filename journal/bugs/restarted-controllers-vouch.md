# Restarted controllers vouched for each other

**How it showed.** In a scripted test, two controllers that had restarted out of the registry's reach granted leases under a council that was two changes old.

**The cause.** Any other controller with a map counted as a witness that this map's council was the latest, even one that had just taken it from the same stale source.

**The fix** (rule 83). A controller's heartbeat says whether it knows its council, and only those that do are witnesses. Two other gaps in the wait between changes were closed by reading:
a removed controller counted itself among those that know the council, and one that skipped versions could miss a change and its reversal.

**Test.** `restarted_controllers_do_not_vouch_for_each_other`.

**What it cost.** One more kind of `Detail`. With the registry down, a restarted controller grants leases only if most controllers have been running, or were vouched for by such.

An independent check added `a_controller_that_skipped_versions_waits_before_it_changes_the_council`. It found no way to show the other gap, as controllers send a removed one no heartbeats.
