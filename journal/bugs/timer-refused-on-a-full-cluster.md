# A timer could not delete on a full cluster

**Found by** an independent check of recorded histories: a sweep that only cleared keys was refused in every period.

**Cause.** The timer's own state is a put, which a full cluster does not take.

**Fix.** An attempt names the writes that only replace the platform's state (`Terms::upkeep`), and the ledger also judges it without those.

**Test.** `a_timer_that_only_clears_runs_on_a_full_cluster`.

**Cost.** A job that throws on a full cluster now has that try counted.
