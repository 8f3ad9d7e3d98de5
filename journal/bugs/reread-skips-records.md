# Rows that were read again could miss records

**How it showed.** A store's reads failed, its range was taken away and given back, and then its reads worked. It called the rows
whole, and answered with an overwritten value. That was in 5 of 20 seeds of a scripted test.

**Cause.** A fold stops short of the frontier. It takes a copy's records up to its base, and leaves the rest to the history, which has
none from before the range came back. A peer's copy is never committed below the frontier at which it began. A reread's could be.

**Fix.** Every copy notes the frontier at which it was made, and no fold commits it below that.

**Test.** `rows_that_are_read_again_just_after_their_range_is_given_back_miss_no_record`.

**Cost.** None.

**Found by** the independent reviews of b050f8b.
