# Two frozen machines held a call for 30 s

**How it showed.** A call's machine froze, and then the one that it was hedged on. It got 504 after 30 s, while a third machine was idle.

**The cause.** A call may itself be what freezes executors, so it goes to no third. But nothing ended it either.

**The fix.** Once the second has ignored pings for 3 s, the gateway answers 503, as it does when both are lost. A callee in the same state ends its request
with 504. The client's retry goes to an executor that answers.

**Tests.** `a_call_whose_two_executors_stay_frozen_is_soon_told_to_retry` (gateway) and `a_call_whose_two_executors_stay_frozen_is_soon_refused` (executor).

**The cost.** A call whose two executors both stall for over 3 s is now retried by its client, where it might have been answered.

**Found by** the independent reviews of b050f8b.
