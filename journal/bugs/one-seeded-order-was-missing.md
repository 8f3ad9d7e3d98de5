# One order under a seeded id was missing

**Found by** a rerun of an independent test's script, after a change to the [trials](repeated-ids-overwrite-writes.md).

**How it showed.** Two apps each took 100 orders, one at a time, under ids from a generator that the top level seeds with one of 2 billion numbers. All got 200. The same session then counted 199 in all.
There was no fault, but another cluster kept the same three cores busy. Only the run's last line was kept, and the count was not asked again.

**Cause.** Not found. Two seeds would be equal by chance in one run in 200,000. It may also have been a shared seed, a write that was not saved, or a stale read.
These calls have no callees and break no limit, so they should not reach what had been changed.

**What was tried.** 652 more such pairs on the same build, some beside the same load, kept every order. So did two pairs of 3,000.

**Test.** None, as it did not repeat.

**Settled by removal.** A call that moves such a generator on is [now refused](../fixed-top-level.md), and no call gets a seed of its own. The script was not kept, so its generator is unknown.
In a model of that run in Node, where each of 200 calls takes the first value after a new seed:

| Generator | Runs that lose an order |
|---|---|
| `seed * 16807 % 2147483647`, which the scripts that were kept use | 6 of 400,000 |
| `(seed * 1103515245 + 12345) % 2 ** 31`, whose product overflows a double | 239 of 400,000, and 87 of 100,000 with the second value |

An overflowing generator would explain one run in 650, and the first would not. That is a guess, and no trace.
