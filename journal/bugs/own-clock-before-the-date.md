# A node used its own clock until it heard the date

**Found by** an independent test of power cuts. One machine booted a year slow, before the others. Keys that it gave 30 days were erased within seconds, and its backup writer put the catalog out of order.

**Cause.** Executors and the backup's writer fell back on their own clock, just when the controllers withheld the date because that clock disagreed.

**Fix.** A gateway holds a call for the date as it does for a lease, and the writer takes no map before it. Both fallbacks are gone.

**Test.** `a_gateway_that_has_not_heard_the_date_starts_no_call`. The writer asserts that it has the date, and has no test of its own.

**Cost.** After such a boot, calls get 503 for up to 10 s.
