# Callees kept going to a machine that could reach no storage

**How it showed.** An independent check cut two serving machines from the storage nodes alone. Reads through a sound gateway waited for as long as the cut lasted.

**Cause.** Such a machine's executors answer pings, and refuse a call only after waiting 1 to 3 s for their cache. Their callers did not remember that, so each call with an affinity
waited again, at each of the machine's executors, and a request with many ran out of time.

**Fix.** A machine whose executor has taken half a second or more to say that it is unavailable gets none of that caller's calls for 10 s.

**Test.** `a_machine_that_took_long_to_say_that_it_is_unavailable_is_passed_over_for_a_while` (executor).

**Cost.** Every 10 s each caller tries such a machine again, and those calls wait. After an outage of the stores, calls may keep off their usual executors for up to 10 s.
