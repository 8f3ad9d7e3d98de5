# Removes were skipped after a read that was too large

**How it showed.** An independent test attacked [rule 351](too-large-read-of-a-callee.md). A mutation caught the failure of a callee that had a too-large read under way, and then had
20 callees remove with `onlySeen` and an old token. It got a 200, and 12 members were left. A fan-out of 15,000 in their place took 17 s, not 0.6.

**Cause.** Fewer calls may ask at once until the guilty one is found. It had been dropped, so that was for good. A remove that was held back still used up one of its 8 reruns
in each trip, and then covered only its token's snapshot. That could also happen during a search that does end.

**Fix.** Rule 352: the search ends once none of the failed read's calls still waits for its first answer since. Rule 353: a run that waited through a failed read, or during a search, is given one more rerun.
To let removes pass the limit on calls would not be enough, as their wants are lost with each read that fails.

**Tests.** `rule_352_…` and `rule_353_…` in `crates/executor/tests/executor/late_writes.rs`.

**Cost.** A callee that removes from other sets in each run, with an old token, can keep a search from getting to the calls behind it. Its request then gets a 504.

An independent test attacked the fix on real processes, and found [another form](removes-beside-a-read-are-skipped.md).
