# Requests ran again for ever at their keys' dates

**Found by** an independent test of [the fences](expiry-wiped-a-renewed-key.md). A clear of 10,000 keys whose dates were 20 ms apart timed out, and so did a 3 s mutation that renewed a 2 s mark beside quicker ones.

**Cause.** An attempt that missed a fence ran again from the start, and by its end had missed the next.

**Fix.** The attempt is set aside, and only the dates are read again. If one is still too near, the request saves a hold under the bucket's guard, which doubles each time. The function runs again only if a key that it dates has expired under it, and at most eight times.

**Tests.** `many_keys_can_be_cleared_and_reused_while_they_expire` and `a_renewal_that_outlasts_its_keys_life_is_saved_beside_quick_ones`.

**Cost.** A hold delays its key's expiry, by about 0.1 s and at most 30 s. A request saves one record first for each bucket in which its keys are overdue, one after another.
