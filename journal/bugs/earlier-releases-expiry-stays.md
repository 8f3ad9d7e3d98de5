# An earlier release's expiry could not be cancelled

**Found by** an independent test of upgrades. Keys that 929ce747 had given a date got another, lost that, and were then wiped at the first.

**Cause.** Such an expiry is only a field in a bucket, sorted by date, so a request cannot find it by its key.

**Fix.** New expiries have other buckets, so the old ones only shrink, and are empty in most apps. Whoever reads a key's dates searches its old bucket too, and what it finds is a date like any other.

**Turned down, by reasoning.** A mark on each cleared key would never leave the disks. A pass that gives these keys their dates would miss the clears that came before it, and would have to follow each restore and import.

**Tests.** `an_expiry_from_before_keys_had_dates_does_not_outlive_a_clear` and `…_is_fenced_held_and_cancelled_like_any_other`.

**Cost.** Each clear reads a thousandth of the old expiries that are left, mostly from the cache. Dispatchers have 1,024 more buckets. Of several old dates of one key, only the latest counts.
