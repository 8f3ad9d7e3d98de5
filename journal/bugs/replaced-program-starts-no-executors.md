# A node whose program had been replaced could start no executor

**How it showed.** The file of the program was removed under a running cluster, as an upgrade or a new build does. No executor was replaced or woken after that, and every call got 503.
With another build in its place, executors would have been of that one, whose messages may differ.

**Cause.** An agent started executors by the program's path.

**Fix.** It starts them through `/proc/self/exe`, which is the build that it runs itself. An executor sets its own name, so `ps` shows it as before.

**Test.** `executors_are_started_though_the_program_has_been_replaced`.

An independent check found that executors keep their name and command line, and that `hence down` leaves none. With the running file made unexecutable, the app woke on another machine in 1.5 s.

**Cost.** Nothing.
