# Writes outran every store

**How it showed.** 2,500 calls a second each added 40 members to large sets, and all got 200. From about 15 s every app's cold reads got 503, until minutes after the last write.

**The cause.** No write waited for the stores, which take a record in far more slowly than a ledger saves it.

**The fix.** Stores tell leaders how far behind they are. While some keys have no store within 250 ms, a leader holds each family's writes to those keys to one rate, which it halves while the lag grows. The excess goes back to its gateway, to wait or get 429. The same load then left every cold read answered.

**Tests.** `while_stores_fall_behind_only_the_family_that_writes_most_is_turned_away`, and those in `store_pace.rs`.

**What it cost.** On four crowded cores, that load got 750 calls a second. Two messages have changed. Writes go at the pace of a range's quickest store, so the other two can still fall behind. A family may always write 1,000 keys a second at each ledger.

**Found by** an independent test.
