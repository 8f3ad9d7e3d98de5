# Handshakes: a storm that never ended, and two defaults

**Problem.** On separate machines, two one-core HTTPS gateways with 6,000 client connections answered 23 of 5,000
requests a second, for good. Clients timed out, reconnected, and kept the gateways in handshakes.

**Reproduced** on one shared, busy machine: one HTTPS gateway, `hence bench` at 5,000 requests/s on up to 8,000
connections with a first timeout that a handshake queue soon outlasts, and the gateway frozen for 2 s. Requests answered
a second, by 3 s window, one run each. "Starved" is pinned to a core with a busy loop, besides the host's other work.
Three more runs, pinned without the loop and before the change of curves, were as bad, and are left out.

| Build | Gateway's CPU | Windows |
|---|---|---|
| As it was | its own | 347, 0, 0, 0, 0, 0, 0, 202 |
| | starved | 279, 0, 0, 0, 0, 0, 0, 14 |
| + the lobby | its own | 2228, 44, 19, 313, 1007, 1845, 1663, 2959 |
| | starved | 4877, 4612, 3369, 3168, 3206, 3401, 2786, 3045; again: 3483, 1176, 197, 242, 1860, 3333, 3186, 2175 |
| + P-256 and X25519 | its own | 4955, 4957, 5026, 5039, 4943, 4893, 4938, 4953 |
| | starved | 3824, 1821, 841, 1738, 1986, 3346, 3595, 4183 |

**The first guess** was queueing alone: handshakes done in order are all done too late. The lobby takes the newest
first, skips clients that have hung up, and begins only a few in a turn. That ended the standstill, but not the storm.

**The profile** then showed 56% of the gateway in one multiplication routine, beside functions named for P-384. We had
assumed P-256. These versions of rcgen and rustls both default to P-384, for keys and for key exchange, and ring has
no fast code for it. Every link between nodes had been paying the same. With the curves named, the gateway was back
at a p99 of 27 ms within two windows of the freeze.

**Still weak.** A gateway that is itself short of CPU has no way to shed load but for its clients' timeouts, and their
reconnecting adds to it. Whether the lobby is still needed with the fast curves was not measured.
