# A paused machine missed a barrier

**How it showed.** An independent test paused a serving machine as a hypervisor does, with its monotonic clocks stopped. For about 100 ms after, it showed a hidden post and took a revoked key.

**Cause.** Leases went by `CLOCK_BOOTTIME` alone.

**Fix.** A lease also has an end by the wall clock, counted from the same renewal, and ends at whichever comes first.
The first try still took the key: the next grant found the lease running by the monotonic clock, and so did not insist on the map. A grant now also names the map that its controller counts on.

**What was left,** until [other machines' clocks were asked](../unseen-pauses.md). If no clock shows the pause, the machine's state is just what it was an instant before, when it had to answer. Only a round trip that begins after the request has come can tell the two apart,
and it would have to reach most controllers, for every read of the fleet. The other way is for barriers to wait for ever for a silent gateway. Neither was built.

The first is coordination on every call, which the design exists to avoid. It is a price, and a setting could offer to pay it. With the second, one dead gateway would stop all barriers.

A third way was built, and taken out again: a controller told a silent gateway that its lease had lapsed, and the gateway then dropped its leases and its running calls. It gained nothing. Where packets wait for the paused machine, so do the barrier's round
and the new map: with both clocks stopped, four pauses showed no hidden post and took no revoked key, with the notice or without it. Where they are lost, so is the notice.

**Tests.** `a_pause_that_only_the_wall_clock_shows_ends_the_lease`, `a_lease_that_has_lapsed_in_a_missed_pause_returns_only_with_the_new_map`.

**Cost.** One more reading of a clock for each call. If a wall clock jumps forward by about a lease, calls there wait one round trip.
