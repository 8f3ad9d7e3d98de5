# An expiry wiped a concurrent write with a later date

**How it showed.** In an independent test of expiries, a slow mutation gave 100 keys an hour, while a quick one gave them short lives. In six rounds of eight, a key was read back and then gone.

**Cause.** `Change::races` fences a request only at a date that it saw. A batch reads the dates, the request is stamped, and the batch's record then clears the key and all its dates.

**Fix.** Two bounds that leave no gap. Every request that gives a date is fenced 150 ms above the snapshot at which it read the dates, and a new date may clear its key only 150 ms above its own request's fence.
So a request that missed a date is in the snapshot of whoever clears the key for it. A slow request reads the dates again, but does not run again, and keeps its turn at its guard.
If snapshots lag or stand still, it first saves a hold, which it reads back by reference. Holds have moved to a map for each bucket, as a plain clear could erase one.

**Turned down, by reasoning.** A longer bound stalls a rate limit at each window's end. A clear that spares later writes needs stamps in every counter and cache row. One hold for the whole app starves expiries under load.
A plain clear has no such fence: it promises to cancel only a date that it saw.

**Tests.** `a_slow_requests_later_date_outlives_the_short_lives_that_it_has_not_seen`, which failed in 3 s without the fix, and `a_batch_sees_every_concurrent_request_that_keeps_to_its_fence`.
Seven seeds of `--focus sends` failed at first, as the check of backups knew of no record that only holds a key.

**Cost.** A date that is given under 0.3 s before it comes is late by the rest, and a request for the next waits as long. A request that gives a date and takes over 150 ms goes to its ledger twice.
While snapshots lag by more than that it also saves a hold, for which it needs its bucket's ledger. An attempt has a new term, and there is a new verdict.
