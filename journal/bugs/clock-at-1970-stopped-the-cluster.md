# One clock at 1970 stopped the cluster

**Found by** an independent test of power cuts. One machine booted as with a flat battery. It refused every certificate as not yet valid, and the rest waited for it.

**Cause.** Certificates began in 1975, the library's default, and were checked against the wall clock.

**Fix.** Nodes check each other's certificates against a fixed date. New certificates begin in 1970, for the sake of etcd and its HTTP client, which go by the wall clock.
So with `etcds://` and certificates from an earlier release, such a machine still cannot use or run etcd until its clock is set (`known_issue_a_machine_at_1970_cannot_use_etcd…`).

**Test.** `a_machine_whose_clock_shows_1970_takes_part`.

**Cost.** None: these certificates never expired.
