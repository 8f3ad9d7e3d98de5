# No date while half of the machines were off

**How it showed.** Half of the machines in the map were switched off, and the controllers had restarted since. A gateway that started never passed `/health`.

**The cause.** A machine that a controller had never heard counted as showing zero. The median was then zero, which means no date, and a gateway is not ready without one.

**The fix.** Such machines count only during a controller's first 10 s, for the date and for its bounds. One that was heard and then fell silent keeps its vote, so that a partition does not hand the date to a few wrong clocks.

**Test.** `there_is_a_date_though_most_machines_have_been_off_since_before_the_controllers_started`.

**What it cost.** Nothing. In such a cluster a gateway that starts together with the controllers is ready after 10 s.

**Found by** the independent reviews of b050f8b.
