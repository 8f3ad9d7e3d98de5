# Ordered ids went back after a move to a slower clock

**Found by** an independent test of operators' commands.

**How it showed.** An app was moved to a cluster whose clocks were 25 s behind. A reply sorted before its question, and a stream's receiver ignored an edit for its lower version.

**The cause.** Ordered ids and versions are cluster times, and an import took effect while the new cluster's time was below the export's.

**The fix.** The import's input does not end until cluster time has reached the export's date. If the exported snapshot's time is ahead of the clock of the machine that exports, the export has that too.

At first the date was simply the later of the two. An independent test found that a cluster whose clocks had been put back then refused its own exports. Had it taken them, it would have refused every dated idempotency key until the clocks caught up.

**Tests.** `an_export_that_is_ahead_of_cluster_time_takes_effect_only_once_that_has_caught_up`, and `a_cluster_that_is_ahead_of_its_clocks_imports_its_own_export`.

**What it cost.** Such an import waits for up to a minute. One that is further ahead of cluster time is refused, where before only the clock was asked. The last release cannot import an export that has a `time`.
