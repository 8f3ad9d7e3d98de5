# A function's dates were in its machine's time zone

**How it showed.** An independent test saw `new Date(0).getHours()` follow `TZ`. On machines with different zones, a key made of today's date would depend on the executor.

**The cause.** The engine asked the C library for local time.

**The fix.** It is always UTC.

**The test** is `dates_are_in_utc_whatever_the_machines_zone`.

**The cost.** An app that relied on a cluster's zone must add its offset itself.

An independent test attacked the fix on real processes.
