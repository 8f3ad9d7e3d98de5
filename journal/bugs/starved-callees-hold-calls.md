# Callees kept going to a machine that could reach no storage

**How it showed.** An independent check cut two serving machines from the storage nodes alone. Reads through a sound gateway waited for as long as the cut lasted.

**Cause.** Such a machine's executors answer pings, and refuse a call only after waiting 1 to 3 s for their cache. Their callers did not remember that, so each call with an affinity
waited again, at each of the machine's executors, and a request with many ran out of time.

**What failed.** At first each caller kept off a machine that had been slow to refuse. A second check tried chains, where every level has another caller. With twelve executors,
nine calls deep took 15 to 20 s, and thirty deep got no answer in 20 s.

**Fix.** An executor whose call has waited in vain for storage says that its machine is cut off, ahead of each call and return for 10 s, and those that hear it pass it on. They send that
machine no calls, and its own executors give back those that they have (`cut_off`). So a request waits once for each such machine. The same chains then took 2 s at most, or 6 s if
only the stores' ports were cut.

**Tests.** `a_callee_that_waits_in_vain_for_storage_says_so_and_gives_back_its_other_calls`, `news_of_a_machine_that_is_cut_off_goes_up_and_down_a_chain` and
`a_machine_that_is_cut_off_from_storage_is_passed_over_for_a_while` (executor).

**Cost.** The message `Invoke::CutOff` is new. Every 10 s such a machine is tried again, and those calls wait. After an outage of the stores, calls may keep off their usual executors for up to 10 s.
