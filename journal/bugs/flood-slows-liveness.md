# A flood of connections slowed liveness probes

**How it showed.** While a stranger opened connections to a node's port for operators as fast as it could, some probes took over a second.

**Cause.** Each connection got a thread, even for half a request, and with 32 of those the listener slept for a millisecond at a time. So the
kernel's queue filled, and a probe waited behind thousands. Requests that took long to answer could keep it waiting for as long.

**Fix.** The thread that accepts waits for nobody. It polls the requests that are arriving, and answers `/health/` itself. Only another whole
request gets a thread, or a 503 if 32 are being answered.

**Test.** `watch::web::tests::a_health_check_waits_for_no_other_request`. With two processes flooding on four cores, the slowest probe in
8 s went from 0.74 to 0.08 s for half requests, from 0.58 to 0.10 s for health checks, and from 0.94 to 0.59 s for `/metrics` (one run each).

**Cost.** During a flood of whole requests, a scrape or the console may get 503 where it used to wait.
