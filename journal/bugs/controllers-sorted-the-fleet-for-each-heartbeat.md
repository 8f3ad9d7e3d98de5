# Controllers sorted the whole fleet for each heartbeat of a slow gateway

**Found by** reading, while tracing why a controller's thread was 25 to 30% busy [with 3,000 nodes](../runs/a-third-evening.md), and once 89%.

**Cause.** A gateway that has lost over 7.5% of its time is compared with the median of the others. That median was found anew, by a walk and a sort of all 3,000, for each such report. The median serving host of that run lost 18%, and a
gateway that is late reports early. The simulated evening has no stolen time, so it did not show this. How much of the thread it took on those machines was not measured.

**Fix.** In a group of over 32, the median is found at most four times a second. The fleet is counted no more often.

**Also,** at most a tenth of the gateways fail `/health` as slow, and those kept their places. So a machine that fell very sick afterwards kept its users. It now takes the place of the least sick, once it has lost twice as much time.

**Tests.** `thousands_that_are_all_in_debt_are_surveyed_four_times_a_second…` and `a_machine_that_falls_far_sicker_than_the_tenth…`.

**Cost.** A slow gateway may be found 250 ms later. Each exchange moves two machines' users.
