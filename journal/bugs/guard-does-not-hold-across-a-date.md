# A guard did not hold across a date

An independent record of requests found this. `pay` and `settle` had one guard. `settle` found a hold expired and unpaid, and threw. A slow `pay` from before the date was then saved. No order of the two gives that.

**The cause.** Only an attempt that writes became its guard's last. That was sound while time could not change what a run finds.

**The fix.** Rule 926. A leader remembers, by guard, the latest time of an attempt that wrote nothing, and a write with an earlier time runs again. A new leader counts all its log as such.
Fencing guarded runs at the dates that they read was passed over, as it would miss a function that compares `ctx.now()` with a deadline in a value.

**The test.** `slow_calls::rule_926…`.

**The cost.** A guarded write runs again if a read-only call of its guard overtakes it, or if its ledger changes leaders under it.
