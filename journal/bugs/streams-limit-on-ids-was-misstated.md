# A stream refused an id that was within its stated limit

Found by an independent test of limits.

**How it showed.** A put of an id of 991 bytes, all U+0001, threw that an id must be under 1,000 bytes. Nothing was written.

**Cause.** An entry spells each of U+0000 to U+0002 in two bytes, so that entries sort rightly, and must fit in a set's member. That is the disk's format.

**Fix.** The error and the guide now say so. No answer was wrong, and it has no test.
