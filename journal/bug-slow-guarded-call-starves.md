# A slow guarded mutation could lose to quick ones for ever

**How it showed.** With a whole cluster on one core, `hence-check` once saw a guarded write wait 16 s. That record was not kept. But with no fault at all, a guarded call of some tens of milliseconds, beside eight clients
whose calls on the same guard took one, was not answered until they stopped, 8 s later. They had 11,615 answers meanwhile.

**Cause.** Of the attempts that saw a guard's last record, the first to reach the ledger counts, and the others run again. Nothing favoured one that had lost before.

**Fix** (`ledger/src/leader/contention.rs`). Once a request has been losing for 250 ms, the leader keeps the guard for its next run, and tells others to send theirs again. The one that has been losing longest goes first,
and it keeps that seniority across retries with the same key. The slow call then took 0.5 s at most.

**Tests.** `a_slow_guarded_request_gets_its_turn_among_quick_ones` and `a_guard_is_not_kept_long_for_a_request_that_has_gone`.

**Cost.** The quick calls wait while a slow one runs, as they would for a lock: they had 7,380 answers, and waited 149 ms at most. If the favoured request never comes back, its guard stands idle for twice as long as it
had been losing, and 3 s at most. No message or format changed.

**What is left.** A run of over 3 s can still lose (`known_issue_a_guarded_run_of_over_three_seconds_loses_to_quick_ones`). The leader cannot tell it from one that has gone, and to wait for the whole request limit
would stall the guard for 30 s. Executors would have to say that they are still running, which was not tried.
