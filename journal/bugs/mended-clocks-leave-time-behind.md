# Cluster time went on falling behind clocks that had been mended

**Found by** an independent check of the one clock, and then repeated by an independent test.

**How it showed.** All machines booted while their time server was an hour slow, and it was mended seconds later. `ctx.now()` then lost a second in every sixteen until `hence clock accept`.

**Cause.** The controllers took NTP's date, an hour before the ledgers' time, so cluster time ran slow to meet it. They then took the mending for a jump, and ignored it.

**Fix.** If the date is over 30 s behind the time that the ledgers have closed, and the clocks jump to that time or beyond, the date comes that far with them. That makes nothing due. It goes back if the clocks do. A controller that an operator has told to accept the earlier date does not follow at all.

**What failed first.** The date followed any jump as far as the closed time, and an independent test found two faults in that. While the clocks were wrongly ahead, each failover's lead went into the date for good: 1.1 s after twelve. And controllers that had restarted since an operator accepted an earlier date followed a passing jump of an hour, and refused every fresh JWT from then on.

The other direction has no fix. Machines that boot with a time server that is a day fast show just what they would after a day's downtime.

**Tests.** `the_date_catches_up_with_cluster_time_when_slow_clocks_are_mended`, and the two after it.

**Cost.** If the clocks are over 30 s ahead of cluster time once mended, as after a long downtime, the rest still needs `hence clock accept`. Cluster time no longer falls further behind meanwhile. Restarted controllers cannot tell a mending from a wrong jump to cluster time, so they judge JWTs by such a jump for as long as it lasts.
