# An import rounded 64-bit ids

**Found by** an independent test of the operator's commands.

**How it showed.** Two posts by different authors came to name one author, who was neither.

**Cause.** Numbers went through an `f64` unchecked.

**Fix.** From 2^53 on, a number whose digits would change is a bad line, in a `max` too. A float that is printed with an exponent and spare digits is taken. Keeping the digits was rejected, as every function would read them rounded.

**Test.** `a_number_whose_whole_part_would_change_is_refused`.

**Cost.** Such dumps must quote their ids.
