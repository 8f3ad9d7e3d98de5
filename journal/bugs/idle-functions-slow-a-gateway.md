# Idle and deleted functions slowed a gateway for good

**How it showed.** After 40,000 functions had been called and their apps deleted, another app's cached read took 2.9 ms, where it had taken 0.35.

**The cause.** No lane was ever removed, and each turn polled them all.

**The fix.** A lane is dropped after 3 s with no call, unless it is shedding. An app with no lanes is forgotten once it has left the map. That read then took 0.24 ms.

**Tests.** `an_idle_functions_lane_is_dropped…`.

**What it cost.** A pass over the calls under way, once a second.

**Found by** an independent test.
