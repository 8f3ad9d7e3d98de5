# A lost token was served if the return took two restarts

**How it showed.** In an independent test every disk went back, one ledger waited for a member, and the controllers restarted meanwhile. A session from the lost history then got 200, without its write.

**Cause.** A start gets its ceiling once it has every ledger's end, and only the latest start took ends.

**Fix.** An end also goes to each earlier start that has some ends and no ceiling. A later end is never lower, so no sound token is refused.

**What is left.** A token that only read, at a time between a ledger's last record on the images and its reservation, looks like one that saw the ledger idle. To tell them apart a token would need the time of the last record below its snapshot,
by way of relays and caches. That was [done later](token-from-within-a-reservation.md).

**Tests.** `a_return_that_takes_two_starts_bounds_views_as_one_does`.

**Cost.** None.
