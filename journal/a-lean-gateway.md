# A leaner way through the gateway

**Problem.** By the roofline, HTTP, tokens and routing took 14.4 µs a request against a floor of 4, and the hop to an executor 17.7 against 5. The plan was a path on which an answer is passed on as bytes, and a job is made only at the first wait.

All figures are from `hence bench` over HTTP/1.1 on six cores of a shared AMD host, with one profile for each build.

## Where the time was

| µs a request, before | At 20,000/s | At 34,000/s | Floor |
|---|--:|--:|--:|
| Clients' TCP, with `epoll` | about 17 | 14.5 | 7.5 |
| HTTP, tokens and routing | about 11 | about 8.5 | 4 |
| The hop, at both ends | about 14 | about 11 | 5 |
| Lease probes, renewals and heartbeats, in gateways | about 8 | about 2.5 | |
| Controllers | 5.7 | 3.3 | 1 |

The floors are from another host. Over half of the TCP is the loopback's delivery to the driver, and waking it. Controllers took a ninth of a core at both rates, so they would take under 2 µs at 60,000/s.
Probes get rarer as the cores get busy. No function outside the kernel had more than 2% of a gateway's time but `memmove`.

## What each change gained

At 20,000/s. Executors had the same number of samples in both profiles, so these compare samples directly.

| Change | µs a request |
|---|--:|
| Jobs and answers are boxed, and an executor is not looked for twice in one roster | 1.2 |
| Clients' sockets are edge-triggered, until one has to wait | 0.5 |
| A link's buffer starts at its usual size, and one byte is not copied by a call | 0.4, in executors |
| JSON in messages is checked with SIMD | 0.4 |
| A body goes to the kernel from where it lies, by `sendmsg` | **Lost 1.4, and was undone** |

**With all five, the meter showed no gain: 46.8 µs for gateways against 46.7.** The profile showed 4%. The copy that `sendmsg` spared had been warming the body for the kernel, which then paid more for it.

## Not built

| | Why |
|---|---|
| A job only at the first wait | Making and admitting one is 2% of an executor, or 1.1 µs, and it would be a second way to run every query |
| The clock once a batch | Reading it is under 0.3 µs in all |
| An answer that is never decoded | All but its result is a few dozen bytes, which the gateway needs for the token. The result's one copy and check are now under 1 µs |
| Controllers that nap | A cluster with under three gateways confirms each read with them |
| No probes between nodes of one kernel | It would help only local clusters, which would then no longer test probes |
