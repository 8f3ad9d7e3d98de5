# A memo could not return a deep stored value

**Found by** an independent test of calls.

**How it showed.** A value may be stored 1,000 deep, but a memo that returned one over 936 deep threw.

**Cause.** A memo's result is decoded lazily, and its text may be copied into another value up to 64 levels down, with no look at its depth.

**Fix.** Such a result is decoded at once, and is not kept.

**Test.** `whatever_a_result_is_put_into_can_be_read_again`.

**Cost.** Such a memo runs each time that it is asked for.
