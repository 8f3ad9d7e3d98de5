# Retries that multiplied with depth

The first full run of `scripts/scenario shrink` (82c634d) never finished. The machine was already
overloaded by other work. During the shrink its load average went from 99 to 255 and stayed there, and
one ten-function request got 504s for two minutes, until the scenario gave up. The same scenario with
100 executors had passed, and so had 3,000 kills in the middle of such requests.

We found the cause by reading, not from a trace. An executor that hears nothing from a callee for
130 ms takes it for frozen, closes the connection and tries another, up to three, and then runs the call
itself. The callee dropped the job when the connection closed, but said nothing to *its* callees. On a
starved machine every level of a ten-deep chain gives up on the next, so the abandoned work can grow
fourfold with each level. That starves the machine further, and nothing ends it but the deadline.

Two changes (57b9983):

- dropping a call sends `Cancel` to the executor that is running it, which drops its own calls in turn;
- the wait for a `Pong` grows with the attempt: 100 ms, 800 ms, 2.7 s.

The next run (2b8a77c), confined to 16 of the 32 cores with the load average going from 93 to 181,
failed none of 59,072 requests. It was still starved: requests that take about 2 s took up to 15 s.
That run also had a change that keeps executors off huge pages, and the gateway's back-off before
moving a request twice, so we cannot say how much of the difference each made.

The lesson: a kill is the easy fault, because it leaves nothing running. A timeout leaves the first
attempt alive, and any layer that retries inside another that retries needs cancellation.
