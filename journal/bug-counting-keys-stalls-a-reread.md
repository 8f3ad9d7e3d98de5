# A range stayed unreadable for 18 s after its read errors had ended

**How it showed.** An independent check put 60,000 colliding ids at one place, and then failed a fifth of the stores' reads for a while.

**Cause.** A store counts the sound keys of a place that has failed twice (rule 213), with reads for each key. All three replicas were doing so, and tried their rows again only afterwards.

**Fix.** The count stops at 256 keys with values.

**Test.** `the_keys_of_a_crowded_place_are_not_each_read_to_be_counted`.

**Cost.** Among stores that can each read that many, the newest rows are chosen. The others lend the keys that those lack (rule 215). Tombstones and damaged keys are still each read.
