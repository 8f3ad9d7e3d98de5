# A mutation got a 200, and nothing was saved

**Found by** the simulation, in seed 41000132 of `--focus sends` at e4783596: one of 200 that had not been used.

**How it showed.** A guarded mutation that dated some keys was acknowledged, though its run had been sent to no ledger.

**Cause.** Its earlier attempt had been sent twice over a slow link, and both copies lost their race. The first verdict began the request again. The second was taken for the answer to a reservation of its guard, which has the same id, and began it again too.
That put it twice among the jobs that wait, so it was started twice, and it knew only of the second run. Its next restart stopped that one. The first then ended in a job that had no manifest, and was answered as a query is.

Reservations are newer than 929ce747. There, a receipt that came for a rehearsal that was waiting for its view could list a job twice in the same way.

**Fix.** A job that is listed already is not listed again, whatever restarts it. Executors now assert that only a waiting job is started, and that a mutation is never answered without a verdict.

**Test.** `a_request_that_is_begun_again_while_it_waits_has_one_run`, which needs no expiry. Without the fix it gets the 200.

**Cost.** A restart of a job that is waiting searches that list.
