# The first machine's clock dated a new or restored cluster

**Found by** an independent test of clocks and pauses.

**How it showed.** Of five machines, one had a clock that was a day fast, and joined two seconds before the others. The new cluster's `ctx.now()` was a day ahead. After a restore, all 200 keys with twelve hours to live were gone.

**Cause.** While the first controller was alone, its own clock was the median, and it gave that date out. It put the date right when the others joined, but cluster time on its machine never went back, and the first ledger carried that everywhere.

**Fix.** No date is given until the ledgers are founded, and in a restore until all its stores have joined. Until then each reading of the clocks replaces the last. Letting nodes take cluster time back before the founding was the other way. It would have put an exception into the one clock that must have none.

**Test.** `a_fast_clock_on_the_first_machine…` and `two_fast_clocks_among_the_first_three_machines…`, in `crates/control/tests/control/dates.rs`.

**Cost.** A new cluster hears the date up to one heartbeat after its founding.
