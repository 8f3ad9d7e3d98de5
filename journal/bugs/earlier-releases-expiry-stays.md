# An earlier release's expiry cannot be cancelled

**Open.**

**Found by** an independent test of upgrades. Keys that 929ce747 had given a date got another, lost that, and were then wiped at the first.

**Cause.** Such an expiry is only a field in a bucket, sorted by date, so a request cannot find it by its key.

**Turned down, by reasoning.** To search the bucket makes each clear read a thousandth of the app's expiries. A mark on each cleared key would never leave the disks.
What is left to try is a pass over the buckets, once for each upgraded app, that gives these keys their dates.

**Test.** `known_issue_an_expiry_from_before_keys_had_dates_outlives_a_clear`.
