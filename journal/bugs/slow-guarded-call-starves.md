# A slow guarded mutation could lose to quick ones for ever

**How it showed.** With a whole cluster on one core, `hence-check` once saw a guarded write wait 16 s. That record was not kept. But with no fault at all, a guarded call of some tens of milliseconds, beside eight clients
whose calls on the same guard took one, was not answered until they stopped, 8 s later. They had 11,615 answers meanwhile.

**Cause.** Of the attempts that saw a guard's last record, the first to reach the ledger counts, and the others run again. Nothing favoured one that had lost before.

**Fix** (`ledger/src/leader/contention.rs`). Once a request has been losing for 250 ms, the leader keeps the guard for its next run, and tells others to send theirs again. The one that has been losing longest goes first,
and it keeps that seniority across retries with the same key. The slow call then took 0.5 s at most.

**Tests.** `a_slow_guarded_request_gets_its_turn_among_quick_ones` and `a_guard_is_not_kept_long_for_a_request_that_has_gone`.

**Cost.** The quick calls wait while a slow one runs, as they would for a lock: they had 7,380 answers, and waited 149 ms at most.

**An independent check found that this fix had brought two stalls.** It kept a guard for twice as long as its request had been losing, and 3 s at most. With 100 clients on one guard and a `Hence-Timeout` of 500 ms,
the most senior request was always about to time out, so the guard stood idle for a second at a time: 136 to 247 answers in 6 s, against 1,650 with no turns. And a run of 4.5 s never won, but held up the others for over 2 s each time.
With no timeouts, turns also cut those clients' answers in 5 s from about 1,700 to 200, as all who wait for a turn run again after it.

**The second fix.** An attempt says how soon its executor will have run it again (`Attempt::rerun_within`): twice its run and 100 ms, or not at all if its request has no time for that. The guard is kept for that long, with no other bound.
Those who wait are told `Verdict::GuardKept`, so their executors do not give up after 4 s. After a turn, quick requests race for ten times as long, up to 2 s.
The run of 4.5 s then won. The 100 clients had 500 to 670 answers with no timeouts, and 830 to 950 with them, and never went 200 ms without one. All this was on three cores of a barely optimised build.

**Its tests.** `so_does_one_that_runs_for_five_seconds`, `a_guard_is_not_kept_for_a_request_that_has_no_time_to_run_again`, `quick_requests_race_for_a_while_after_a_turn` and `an_attempt_waits_for_as_long_as_its_guard_is_kept_for_another`.

**Its cost.** An attempt has a new field, and there is a new verdict; nothing on a disk changed. A guard that 100 clients fight over still serves only a third to a half as many as with no turns.
A slow call may wait 2 s longer for its turn. If the client of a long run goes away in its turn, the guard stands idle for twice that run.

**A second check found that turns had brought 503s.** With 200 clients on one guard and runs of a few milliseconds, 9 to 41 of about 300 calls got one; with no turns, none did. An attempt that was sent again after `GuardKept`
counted as a stray copy (rule 87), so when its next run was refused as overloaded, it could not go back to its gateway's queue. Such a copy no longer counts (`rule_87_an_attempt_that_was_told_that_its_guard_is_kept_…`), and no call got 503.
Every count was exact, with nested guarded callees too. With empty runs, 50 to 200 clients had about as many answers as with no turns.
One cost is inherent: a call whose `Hence-Timeout` is shorter than another's turn gets 504. With a limit of 500 ms beside a run of 740 ms, 57 of 5,706 did. With no turns none did, but the slow call won only once the others had stopped.

**The third fix.** A request got a turn only at its second loss, so it needed time for three runs. Now a run that has taken 0.6 s reserves its guard, and renews that every 0.3 s. If it is behind already, it begins again at once.
A reservation lasts 1.5 s, so that is how long a dead executor's holds up others. Quick calls now wait for such a run's first try too. Jobs reserve nothing, as they run only when nothing else is ready.
Tests: `a_guarded_run_of_over_half_its_time_reserves_its_turn` and `a_long_guarded_run_ends_only_once_beside_quick_ones`.
