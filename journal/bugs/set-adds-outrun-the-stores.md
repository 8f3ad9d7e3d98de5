# Writes outran every store

**How it showed.** 2,500 calls a second each added 40 members to large sets, and all got 200. From about 15 s every app's cold reads got 503, until minutes after the last write.

**The cause.** No write waited for the stores, which take a record in far more slowly than a ledger saves it.

**The fix.** Stores tell leaders how far behind they are. While some keys have no store within 250 ms, a leader holds each family's writes to those keys to one rate, which it halves while the lag grows. The excess goes back to its gateway, to wait or get 429. The same load then left every cold read answered.

**Tests.** `while_stores_fall_behind_only_the_family_that_writes_most_is_turned_away`, and those in `store_pace.rs`.

**What it cost.** On four crowded cores, that load got 750 calls a second. Two messages have changed. Writes go at the pace of a range's quickest store, so the other two can still fall behind. A family may always write 1,000 keys a second at each ledger.

**Found by** an independent test.

**An independent test** spread the same adds over 100 families, and another app then had no cold read answered for 75 s: nothing bounded the sum of those least rates.
From a lag of 750 ms the families now share the 1,000 keys a second, and their total is held too, since each may make one attempt at any rate. The longest gap was then 1 s.
The test is `many_families_that_each_write_little…`. The cost is that under such a lag a family that writes little may be slowed too.
