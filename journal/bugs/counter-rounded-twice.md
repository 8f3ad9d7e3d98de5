# A large counter was not read as the nearest number

**How it showed.** Random requests against a model. A counter of 2^53 + 1.1 read as 2^53, though 2^53 + 2 is nearer. The stored sum was right.

**The cause.** Its whole part and its fraction were each made a float, and then added, so it was rounded twice.

**The fix.** One exact division, rounded once. The test is `a_sum_is_read_as_the_nearest_number`, in `lattice/src/counter.rs`.

**Cost.** Not measured. Counts below nine million take the same path as before. No format changed.

With that, 9,300 requests agreed with the model: all seven kinds, with ids such as `__proto__`, NUL and U+10FFFF, values such as -0 and half a character, and pages under the request's own writes.
