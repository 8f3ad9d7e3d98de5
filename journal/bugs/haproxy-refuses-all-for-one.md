# HAProxy refused everyone for one user's excess

**How it showed.** While one user was past their own limits, it refused 37 of another's 40 watches.

**The cause.** Its throttle was kept for each path, and counted every 429.

**The fix.** It is kept for each path and caller, and leaves out a busy guard's refusals, which gateways now mark with `Hence-Busy-Guard`.

**Tests.** `end_to_end/balancer.rs`.

**What it cost.** An overload that is made of many users' few calls is now refused by the gateways, at a sixth of an answer each.

**Found by** an independent test.
