# Ordered ids went back after a move to a slower clock

**Found by** an independent test of operators' commands.

**How it showed.** An app was moved to a cluster whose clocks were 25 s behind. A reply sorted before its question, and a stream's receiver ignored an edit for its lower version.

**The cause.** Ordered ids and versions are cluster times, and an import took effect while the new cluster's time was below the export's.

**The fix.** The import's input does not end until cluster time has reached the export's date. That date is now also at least the exported snapshot's time, which may be ahead of the clock of the machine that exports.

**Tests.** `an_export_that_is_ahead_of_cluster_time_takes_effect_only_once_that_has_caught_up`.

**What it cost.** Such an import waits for up to a minute. One that is further ahead is refused, as before.
