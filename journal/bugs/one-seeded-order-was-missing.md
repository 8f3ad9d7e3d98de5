# One order under a seeded id was missing

**Found by** a rerun of an independent test's script, after a change to the [trials](repeated-ids-overwrite-writes.md).

**How it showed.** Two apps each took 100 orders, one at a time, under ids from a generator that the top level seeds with one of 2 billion numbers. All got 200. The same session then counted 199 in all.
There was no fault, but another cluster kept the same three cores busy. Only the run's last line was kept, and the count was not asked again.

**Cause.** Not found. Two seeds would be equal by chance in one run in 200,000. It may also have been a shared seed, a write that was not saved, or a stale read.
These calls have no callees and break no limit, so they should not reach what had been changed.

**What was tried.** 652 more such pairs on the same build, some beside the same load, kept every order. So did two pairs of 3,000.

**Test.** None, as it did not repeat.
