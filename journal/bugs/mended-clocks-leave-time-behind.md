# Cluster time went on falling behind clocks that had been mended

**Found by** an independent check of the one clock, and then repeated by an independent test.

**How it showed.** All machines booted while their time server was an hour slow, and it was mended seconds later. `ctx.now()` then lost a second in every sixteen until `hence clock accept`.

**Cause.** The controllers took NTP's date, an hour before the ledgers' time, so cluster time ran slow to meet it. They then took the mending for a jump, and ignored it.

**Fix.** The date follows a jump forward as far as the time that the ledgers have closed, as that makes nothing due. If the clocks are then within 30 s, it follows them as usual. A controller that an operator has told to accept the earlier date does not do this.

The other direction has no fix. Machines that boot with a time server that is a day fast show just what they would after a day's downtime.

**Test.** `the_date_catches_up_with_cluster_time_when_slow_clocks_are_mended`.

**Cost.** If the clocks are over 30 s ahead of cluster time once mended, as after a long downtime, the rest still needs `hence clock accept`. Cluster time no longer falls further behind meanwhile.
