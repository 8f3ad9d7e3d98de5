# One user's watches stalled everyone's

**How it showed.** After Ada's woken batch of 12 s, Bob's wait got 204 though his key had changed 25 s before.

**The cause.** A rerun was charged in advance to one account for the whole app. One user's reruns could also fill a queue, and all 64 places.

**The fix.** A rerun charges the app a second at most, and the rest delays only its own user's costly reruns. Users take turns in each queue, and one has 16 places at most.

**Tests.** `crates/gateway/src/live/quota.rs`.

**What it cost.** Many users' costly reruns together can take over a quarter of the executors' time, at one new rerun a second.

**Found by** an independent test.

**An independent test of the fix** found that a debtor's waits all woke together, so that the oldest always won. They now wake in the order in which they were put off (`a_debtors_costly_reruns…`).
