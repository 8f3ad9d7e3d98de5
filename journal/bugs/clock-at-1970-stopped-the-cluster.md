# One clock at 1970 stopped the cluster

**Found by** an independent test of power cuts. One machine booted as with a flat battery. It refused every certificate as not yet valid, and the rest waited for it.

**Cause.** Certificates began in 1975, the library's default, and were checked against the wall clock.

**Fix.** Nodes check each other's certificates against a fixed date. New certificates begin in 1970, for the sake of etcd and its HTTP client, which go by the wall clock.
An earlier release's certificates still kept such a machine from using `etcds://`. So the client of etcd now has its own TLS, which judges no certificate by a date before 1975 (`registry/src/etcd/tls.rs`).
etcd itself still goes by the wall clock, so a member on that machine stays out, as one that is down does, until the clock is set. Issuing it new certificates would not help, as it must also accept its peers'.

**Test.** `a_machine_whose_clock_shows_1970_takes_part`, and `a_machine_at_1970_uses_etcd_with_an_earlier_releases_certificates`.
`known_issue_a_member_of_etcd_whose_clock…` shows what is left. It cannot set etcd's clock back, so it puts the certificate and the other clocks ahead.

**Cost.** These certificates never expired, and others still do. The client uses a part of `ureq` that may change between its minor versions.
