# A counter kept a large amount's error

**Found by** an independent test of reported faults.

**How it showed.** 20,000,000.10 less its two halves left -0.000000001.

**Cause.** An amount was rounded to the nearest billionth, which is finer than a float is above 2^23.

**Fix.** Such an amount is the shortest decimal that gives the same float.

**Test.** `a_large_amount_is_taken_as_it_was_written`.

**Cost.** Such an amount is printed and parsed. Errors that are already stored stay.
