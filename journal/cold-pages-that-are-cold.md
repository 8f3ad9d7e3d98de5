# Cold pages that are cold

**The problem.** A cold page belonged to whichever of 16 users had gone longest without one, and warming read every user's page. So on
separate machines most cold pages were cached, and the report could not say so: it knew only who had read in this run.

Now a fifth of the users are absent, and call only for a cold page. The report gives the share of those pages that missed the cache. In two
short runs of 68,000 users it was 100%, against about 1% of the other pages.

## Not reusing them

Many runs, each of many drivers, share one load of the data.

| Where a run begins in the list of absent users | |
|---|---|
| It follows the wall clock | Pauses between runs waste users, runs at other rates overlap, and nobody knows when all have been used |
| An option | Every script would have to add up what it had used, across invocations |
| **The app remembers** | Chosen. A run reads the last total from a post, and posts the new one, under a key that all its drivers share |

A run reserves four standard deviations more than it expects to use. When the list is used up it begins again, and the report warns.

## HTTP/2

Between machines a packet costs 25 to 60 µs at each end, and HAProxy took more CPU than the driver behind it. With `--http2` a thread has one
connection to each gateway. Requests share a write only if they fall due together, so `--grain-us` rounds arrivals up more coarsely.
Latency counts from the rounded time, so the traffic is a little burstier and no wait is added.

Two threads at 24,000 requests/s over loopback, on a quiet host, under a profiler:

| | The driver's CPU a request, µs |
|---|---|
| HTTP/1.1 | 37, 43 |
| HTTP/2 | 44 |
| HTTP/2, with arrivals rounded to 1 ms | 36, 30 |

So it saves the driver little where packets are cheap. No function has as much as a tenth of its profile. At that cost, 1.5 million requests a
second keep about 55 cores busy.
