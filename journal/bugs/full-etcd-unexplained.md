# `hence status` did not say that etcd was full

**How it showed.** An independent check filled etcd with other keys. No deploy or failover could be recorded, and `hence status` named no wait.

**Cause.** A controller reported only its last request to the registry, and reads go on working under the alarm. That collecting had made no room was only logged.

**Fix.** The leading controller reports that, with the remedy. It collects every 10 s, so the line comes and goes that much later than the alarm.

**Test.** `status_says_that_etcd_is_full_until_it_has_room`.

**Cost.** None.
