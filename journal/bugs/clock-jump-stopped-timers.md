# A brief jump of the clocks stopped timers

**Found by** an independent test: after 3 s of clocks a year fast, timers waited for a year.

**Cause.** The next period was counted from the last run's date, however far ahead that was.

**Fix.** A timer's state has its [lead](clock-jump-erased-keys.md), from which `State::next_as_of` dates the last run by the present clocks.

**What failed.** A first version also did so for any clock that went back by a day, on the dispatcher's word. Seed 4 of `--focus jobs` then ran one period twice.
Now the gateway must agree, and a timer never goes back past a run whose date cluster time had agreed with. So clocks that were fast for over a receipt's life still stop it.

**Test.** `a_timer_goes_on_once_fast_clocks_are_corrected`.

**Cost.** When the wrong dates really come, those periods run again. The simulation saw that in seed 42001216 of `--focus sends` at 15dd581e, and `known_issue_a_period_that_fast_clocks_showed_runs_again` shows it.
To skip them, a timer would have to keep every such period, and would do nothing at the time that it was meant for. That was not built.

**Since then,** [one clock](../one-clock.md) has replaced this mechanism, and ended what it left open.
