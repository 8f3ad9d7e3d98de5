# A session's time went back after a mutation that wrote nothing

An independent test of dates found this, after the wall clocks had been stepped back. A query got an earlier `ctx.now()` than the mutation before it.

**The cause.** A mutation's answer carried no time, as its stamp is later. But the token has that stamp only if the mutation wrote.

**The fix.** Every answer carries its run's time.

**The test.** `a_mutation_that_writes_nothing_hands_on_its_time` in the executor.

**The cost.** None.
