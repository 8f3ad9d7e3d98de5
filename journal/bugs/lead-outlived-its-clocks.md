# A lead outlived the clocks that it came from

**Found by** independent tests of wrong clocks and of imports. A right date that was given under fast clocks came at once, and one under slow clocks never. Imported jobs kept the old cluster's lead, and a lead from a downtime let a later jump erase keys early.

**Cause.** A job's [lead](clock-jump-erased-keys.md) was taken to hold for good, and its date to have been counted from the clocks of that moment.

**Fix.** Cluster time must reach the date itself. A positive lead is an exception only while it lasts, and not for a date well before clocks that had just jumped. A negative one counts only for a date well before cluster time, and not in a cluster whose time is yet to reach it.

**What failed.** A first version distrusted any lead whose gateway had not seen a jump that the dispatcher had. It also dropped a lead at a second jump or downtime. Six seeds of `--focus jobs` then stranded jobs or the timer. Now a lead is dropped only once cluster time may have made it up.

**Tests.** `a_right_date_that_is_given_under_wrong_clocks_is_kept_to`, and those of `jobs/src/lead.rs`.

**Cost.** Nothing says how a function came by a date. One that is counted from slow clocks, and is still to come by the right ones, is kept to as it stands, so its wait is shorter by their error.
