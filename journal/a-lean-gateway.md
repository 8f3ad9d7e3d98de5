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

## Wake-ups and probes

Variants took turns of one second, ten each, at 26,000/s with the window held at 4 ms. These are medians, and the two runs are not comparable with each other.

| First run | Gateway, µs | Executor, µs | p99 of reads, ms |
|---|--:|--:|--:|
| As it was | 34.1 | 43.3 | 20.4 |
| The gateway sleeps 1 ms between turns | 33.1 | 43.5 | 16.3 |
| A window of 2 ms; of 6 ms | 39.9; 32.5 | 45.5; 41.9 | 16.1; 18.6 |
| An executor stays with one function for 0.5 ms | 34.2 | 43.0 | 19.6 |
| An executor's turn is 2 ms | 34.0 | 43.8 | 16.8 |
| No probes, which is unsafe | 29.6 | 43.0 | 13.2 |

Only the probes stood out from the noise in both columns. A probe came on a connection that another node had opened, so it counted as new work and lay unread until the peer's window ended. Every answer and every mutation waited for that, at two peers.

| Second run | Gateway, µs | p99 of reads | Of writes | Until visible |
|---|--:|--:|--:|--:|
| As it was, in two sets of turns | 29.1; 30.2 | 12.6; 11.8 | 21.6; 22.5 | 17.4; 17.2 |
| **A probe wakes its peer at once** | 30.8 | 7.8 | 20.6 | 10.6 |
| The same, and controllers are asked after 3 ms, not 10 | 31.6 | 7.6 | 17.2 | 11.8 |
| The same as the second, with naps of 0.6 ms | 31.9 | 9.8 | 19.5 | 11.9 |
| Only controllers after 3 ms, which cost them 2.4 µs | 31.0 | 13.1 | 23.5 | 13.8 |
| No probes | 27.2 | 9.6 | 18.3 | 10.8 |

So about 1 µs buys 4 ms of p99, and that was kept. A gateway with threads for HTTP has no window of its own, and never had the delay.

## Not built

| | Why |
|---|---|
| A job only at the first wait | Making and admitting one is 2% of an executor, or 1.1 µs, and it would be a second way to run every query |
| The clock once a batch | Reading it is under 0.3 µs in all |
| An answer that is never decoded | All but its result is a few dozen bytes, which the gateway needs for the token. The result's one copy and check are now under 1 µs |
| Controllers that nap | A cluster with under three gateways confirms each read with them |
| No probes between nodes of one kernel | It would help only local clusters, which would then no longer test probes |
