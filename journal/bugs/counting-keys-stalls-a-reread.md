# A range stayed unreadable for 18 s after its read errors had ended

**How it showed.** An independent check put 60,000 colliding ids at one place, and then failed a fifth of the stores' reads for a while.

**Cause.** A store counts the sound keys of a place that has failed twice (rule 213), with reads for each key. All three replicas were doing so, and tried their rows again only afterwards.

**Fix.** The count stops at 256 keys with values, or after a place's first 1,024 keys. A review of the code found that it had only the first limit, so tombstones and damaged keys were still each read.
To look at just 256 keys was tried and dropped: a few tombstones would then put a newer store behind one that had missed those deletes.

**Tests.** `the_keys_of_a_crowded_place_are_not_each_read_to_be_counted`, and the same for `the_tombstones_…`.

**Cost.** Among stores that can read as many of those, the newest rows are chosen. The others lend the keys that those lack (rule 215).

An independent review read the second limit and checked its test, but did not attack it on real processes.
