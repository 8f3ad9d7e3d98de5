# Machines that were switched off delayed service after a restart

**How it showed.** With 880 serving machines in the map but switched off, an independent check restarted everything. Service returned after 15.7 s, against the 15 s allowed.

**Cause.** etcd took 6 s to start. A gateway then serves only once it has a date, and a new controller gave none until most machines' wall clocks agreed, or it had waited 10 s for those that it had not heard.
It also started no executor until it had heard every agent or waited four heartbeats, which a large map makes 8.5 s.

**Fix.** The wait for agents is now two heartbeats and a second, in which each that runs has sent a roll.
The wait for clocks is there so that a few wrong clocks do not pass for the median. It now ends after 3 s if the controller has heard three machines or more, and they all agree.

With 3,000 such machines, on a debug build, service returned after 14.8 s with the second change alone, and after 7.6 s with both.

**Tests.** `machines_that_are_off_hold_the_date_back_for_long_only_if_the_others_disagree` and `many_machines_that_are_off_do_not_keep_an_app_down_for_long_after_a_restart`.

**Cost.** If the first machines to be heard all have the same wrong date, that is given 7 s sooner than before, and until others are heard. With most machines off and a wrong clock among the rest, the wait is still 10 s.
That breaks no promise: it takes more than two machines away and a restart of the controllers, the guide gives the 10 s, and service then returns by itself with the right date (`a_wrong_clock_among_few_machines_…`).
In a large fleet, a new controller takes an agent for gone after 5 s without a first word, and not 8.5.

**An independent check** read what goes by that early date. A key is refused for its date only by bounds that still wait the full 10 s, and a receipt goes only once it has had its life by the monotonic clock.
So three wrong clocks that are heard first make `ctx.now()` wrong for a few seconds, but apply no write twice.
