# `==` was false for equal long strings

**How it showed.** `a + b == c` was false for equal strings if `b` was over 512 characters long.

**The cause.** QuickJS keeps such a sum as a rope, and `==` took a rope and a flat string for values of different types.

**The fix.** In `runtime/engine/edits.rs`: any two strings are compared as strings. That covers a string that an object is converted
to, too.

**Test.** `long_strings_are_loosely_equal_however_they_were_made`, in `runtime/tests/language.rs`.

**Cost.** Not measured. No format or message changed.

**Found by** the independent reviews of b050f8b.
