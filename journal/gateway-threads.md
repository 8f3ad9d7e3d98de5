# One gateway, with several threads for HTTP

**Problem.** A gateway's one thread filled long before an 8-core machine did. Offered 60,000 requests/s, it answered 4,900.

## Where its time went

At 36,000 requests/s over HTTP/1.1 it took 22.6 µs a request: 63% in `sendto`, 6% in `recvfrom` and 19% in all of our own code. Behind
HAProxy over HTTP/2, at 24,000, it took 21.5 µs, with 30% in the kernel and much of the rest in the `h2` crate and its allocations.
Leases, routing and flow control were a small part of either.

## Options

| Option | Verdict |
|---|---|
| Several whole gateways on one port | Scales without limit. But each needs leases, floors, heartbeats and rosters of its own, so the controllers' work follows cores and not machines, and a barrier waits for the slowest of more. Windows and executors must be divided among them. Reasoned; an earlier trial with three processes doubled what a machine answered |
| One gateway behind a lock | Its links to executors belong to one thread, so each call would cross threads anyway. Reasoned |
| **One gateway, and workers for the sockets** | Nothing that controllers or the simulator see changes. It costs two hand-overs for each batch |

`SO_REUSEPORT` would spread connections by a hash, which is uneven for the few that a load balancer opens. So one worker accepts and
deals them in turn, and a connection that turns out to be HTTP/2 moves to the worker with the fewest such. That goes by their number, and not by their load.

## Measured

A whole cluster with one serving machine on 8 cores of a quiet host, 20,000 users, HTTP/1.1. One run of 5 s each, and no wrong answer.

| Requests/s | One thread: µs a request in all, and of the gateway | Reads' p99, ms | Three workers: µs in all, and of workers + gateway | Reads' p99, ms |
|--:|---|--:|---|--:|
| 10,000 | 142, 31 | 17.3 | 157, 33 + 20 | 2.1 |
| 36,000 | 72, 22 | 4.9 | 81, 23 + 10 | 6.0 |
| 60,000 | 4,900 answered | | 73, 20 + 7.5 | 7.9 |
| 80,000 | 7,100 answered | | 68, 19 + 6 | 55 |

The runs at 10,000 were each cluster's first, with cold caches. Workers cost 9 to 15 µs a request where one thread would do, so a machine
of up to four cores has none. At 6 µs the gateway's own thread would fill near 170,000 requests/s, which 20 to 30 cores might reach.
Nothing larger than 8 cores was measured. Checking keys, JSON and tokens could move to the workers then, and the cache server's one thread is as near.

## The window

A [busy thread looks for requests once a millisecond](links-and-wake-ups.md). Each variant was switched every 2 s within one run, on a quiet host. Figures are µs a request.

| Cluster, on 8 cores | Requests/s | 1 ms | Stretched to 2 ms | To 3 ms |
|---|--:|--:|--:|--:|
| Three serving machines, 300,000 users, 5% cold | 45,000 | 134 | 124 | 122 |
| The same, 4% cold | 58,000 | 111 | 105 | |
| Reads' p99 in each window at 45,000, ms | | 7 to 13 | 6 to 8 | 8 to 11 |
| The same at 58,000 | | 6 to 14 | 7 to 12, and one of 70 | |

The window now stretches to 2 ms, between 5,000 and 10,000 requests/s a thread. That costs up to a millisecond at the median, and a
few busy clients that each wait for their answer are slowed by as much. The top rate itself was not searched for with and without it.

## What gained nothing

- **Workers that look at the same instant**, so that their batches merge: 127 → 117 µs at 20,000 requests/s, but 101 → 103 at 55,000, and 95 → 100 over HTTP/2.
  With that, stretching to 2 ms gained at most 2% over the plain window on a machine with three workers.
- **Shared threads on a local cluster**, at 58,000 requests/s, one run each. With relay and store on one thread, 116 µs against 108, and a p99 of 11 to 38 ms.
  With gateway and cache on one too, and fills held for the gateway's next look, 108 µs and 10 to 16 ms. Both had gained at low rates. Misses still went through relays then.
