# Calls wait long for an earlier release's expiries

**Open.** Found by an independent test of upgrades.

**How it shows.** After an upgrade from 6e8331e6, an app with two million dated keys answers no call for most of a minute or more.

**The cause.** Gateways start no call of an app until all its keys have their dates. Otherwise a call could read a key past its date, or an old date could replace a new one.

**What was tried.** Four threads now read ahead of the one that saves, a record has 4,000 keys and not 1,000, and a queue is cleared whole and not field by field.
On one copy of that data, with the whole cluster on three cores and release builds, the wait went from 94 s to 62 s, in one run each. The three stores took 160 s of CPU in those 62 s, about half of it to fold the new records.
So what is left is the work of giving each key its date, and it grows with their number.

A later profile had 42% of all CPU time in the stores' folds, much of it reading keys before writing them. Half of those were maps of old dates that were only being cleared. A fold no longer reads a key that it clears, and a record's clears are one write.
With debug builds on three cores of a busy host, in one run each, the folds went from 95 s of CPU to 70 s, and the wait from 85 s to 66 s. Other threads' time fell by about an eighth between those runs too, so some of that is the host.

**What would end it.** None of these was built.

| Option | What stands in its way |
|---|---|
| Run queries while no unconverted date is due | Gateways would need that date, and such a cluster is at level 1, whose map has no room for it. Mutations would still wait |
| Convert in the background, and skip keys that calls have dated or cleared since | The check and the write would have to be one step against every call, which takes a guard that calls do not hold |
| Have executors look up each key's old dates as they touch it | A second way to expire keys on every request's path, only for old data. The expiries of 929ce747 cannot be looked up by key |

**Test.** `open-bugs/calls_wait_long_for_old_expiries.mjs`.
