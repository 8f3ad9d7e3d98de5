# Counters dropped small amounts

**How it showed.** 100,000 adds of 4e-10 got a 200 and summed to 0, and 1,000 adds of 1/3 gave 333.333333.

**The cause.** A counter holds billionths, so that its sum is the same in any order. Each amount was rounded to those in silence.

**The fix.** An amount that is not a whole number of billionths throws, and says so. An import refuses it too. Only an error of one part in 10^13 is
rounded off, so that `0.1 + 0.2` is still 0.3. A finer unit would change every stored counter, and still not hold 1/3.
The reference now has the unit and the limits.

**Test.** `an_amount_that_a_counter_cannot_hold_is_refused`, in `lattice/tests/laws.rs`.

**The cost.** An app that adds such amounts must now round them itself.
