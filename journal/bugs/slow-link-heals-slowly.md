# Service came back up to 14 s after a very slow link had healed

**How it showed.** A zone's links were held to 300 kbit/s for 19 s, so that round trips took 1 to 2 s and many packets were dropped. After the healing, its gateway had no leases, or its barriers waited, for up to 14 s.
In 14 more such faults, service took over 4 s to return in 8, and over 10 s in 3.
[An independent check of the promises](../runs/promises-second-check.md) found it.

**Cause,** by the kernel's list of sockets. Those round trips had left retransmission timers of 6 to 13 s. The driver's limit of 3 s on unacknowledged data counts only from the first retransmission, so it came on top.
In the longest waits no socket with unacknowledged data was left. The inference is that the other end had given up in the middle of a TLS handshake, unheard. A dialler sends nothing until that is answered, so it
finds out only by its first keepalive, after 20 s. The test shows that this can happen.

**Fix.** A connection that has not been greeted after 1.2 s is probed each second. A peer that is only frozen still answers those. And a retransmission waits at most 1.5 s, where the kernel lets that be set (Linux 6.15).
Service then returned within 1.4 s in all of 14 faults. The two changes were not measured apart.

**Tests.** `a_peer_that_vanishes_in_the_middle_of_a_handshake_is_soon_lost` (net). `retransmissions_are_bounded_where_the_kernel_lets_them_be` shows only that the bound is set, as its effect needs a shaped link.

**Cost.** Those probes, and needless retransmissions where a round trip takes over 1.5 s. No message changed. On an older kernel, a connection can still wait out one timer of some three times the slow link's round trip.
