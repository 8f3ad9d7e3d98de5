# Counters dropped small amounts

**How it showed.** 100,000 adds of 4e-10 got a 200 and summed to 0, and 1,000 adds of 1/3 gave 333.333333.
An independent review of b050f8b found it.

**The cause.** A counter holds billionths, so that its sum is the same in any order. Each amount was rounded to those in silence.

**The fix.** An amount that is not a whole number of billionths throws, and says so. An import refuses it too. Only an error of one part in 10^13 is
rounded off, so that `0.1 + 0.2` is still 0.3. A finer unit would change every stored counter, and still not hold 1/3.
The reference now has the unit and the limits.

**Test.** `an_amount_that_a_counter_cannot_hold_is_refused`, in `lattice/tests/laws.rs`.

**The cost.** An app that adds such amounts must now round them itself.

**An independent check** found that the fix refused differences of ordinary prices, such as 19.94 - 19.93, which carry the error of their larger terms. One part in 10^9, up to 10^-11,
is now rounded off too, which allows for cents up to 65,536 (`a_counter_takes_what_ordinary_sums_of_money_come_to`). An amount that would round to nothing still throws.

**A second independent check** found the same of larger balances: `250000.10 - 249999.99` threw, though it had been taken before the fix. Such a difference has no bit finer than its terms' last, so its own last bit bounds
its error. An amount that rounds to whole cents, and is off by no more than that, is now taken, which allows for terms up to 2^22 (`a_counter_takes_the_difference_of_two_large_balances`). `0.0100000004` still throws.

An independent test attacked that last fix on real processes.
