# A wrong clock made keys ignore new dates

**Found by** an independent test of wrong clocks. After 3 s of fast clocks a rate limit never reset, and a code that was renewed under slow ones was wiped at its old date.

**Cause.** A date was dropped as a late request's if it lay before the moment at which the key had got its last one, by whatever clock.

**Fix.** That holds only if that moment is at most 2 s after the request's own, as executors' clocks may be.

**Tests.** `a_date_replaces_one_from_clocks_that_have_since_been_put_back`.

**Cost.** A request that is dated over 2 s before another can replace the date that the other gave.
