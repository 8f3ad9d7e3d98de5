# SIGTERM cut a slow client's answer

**Found by** an independent test of serving machines.

**How it showed.** A client on a link of 4 Mbit/s was reading a result of 4 MB. The gateway exited two seconds after SIGTERM, in the middle of it.

**The cause.** A call counted as finished once its response had been handed to an HTTP worker, and the workers then got a fixed 200 ms.

**The fix.** Once the gateway is leaving, each worker says every 50 ms whether a client has yet to get an answer. That includes what the kernel has not had acknowledged, as it drops that when an HTTP/2 client speaks to a closed socket. The gateway gives its lease back as before, and then waits for those clients.

**Tests.** `a_gateway_that_is_told_to_stop_waits_for_a_slow_client`.

**What it cost.** A client that does not read can hold a stop up for `--request-limit-s`.

**That kept a busy gateway for the whole limit.** An independent test found that a client which goes on calling always has some 503s on their way, and they counted as answers. A connection may now have as much undelivered as its refusals of the last 200 ms add up to.
To send `GOAWAY` was rejected: the `h2` crate then ends the connection once it has handed over its last frame, which would cut a slow answer again. The test is `a_gateway_that_is_leaving_waits_for_answers…`.
