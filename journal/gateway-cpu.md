# A gateway's CPU: the target of 15 µs a request was missed

**Problem.** Every request passes a gateway: two reads and two writes, with an answer of 5 to 7 KB. The whole cluster
is to spend about 100 µs a request, so the gateway was given 15.

## HTTP on the machine's own loop

The front is `httparse` and our own framing, on the same thread and `epoll` set as the connections to executors. The
guess was that this would beat hyper by several microseconds. What was measured does not settle that. With 7 KB
answers, in µs of the serving thread's CPU a request, two runs each on a shared host:

| Requests/s | The whole gateway, with six stand-in executors | hyper on one tokio thread, answering by itself |
|---|---|---|
| 8,000 | 45.7, 52.4 | 21.1, 30.4 |
| 64,000 | 15.4, 15.5 | 12.3, 11.7 |

hyper does half the I/O here, and a whole gateway on it was not built. The table does show what matters: the same
code costs three times as much at the low rate. The reasons to keep our own front are that the routing core needs no
channel to reach it, and that it can evict connections by its own rules. The price is 900 lines.

## Where it goes

On the yardstick, a third of a gateway's samples were in switching to it and in waking others (18.7% and 15.8%), which
is dear in a virtual machine. Our own code was 25%, with nothing above 2%: it runs on cold caches. Copying the answer
was 2.7% and checking its UTF-8 1.5%, so we did not build the zero-copy path that we had expected to need.

## Naps

The only lever left is more requests a turn. `net::Driver::pace` has a busy machine sleep out a period after each turn.
The yardstick's evening at 16,000 requests/s, 20 s, 10 posts a user, no faults, 8 cores of an otherwise idle machine
on which two such runs went side by side. Every run is listed.

| Period, and on which roles | Gateway µs a request | All roles | Reads' median, ms | Reads' p99, ms |
|---|---|---|---|---|
| none | 61.7, 62.4, 60.5 | 351, 344, 335 | 1.59, 1.56, 1.50 | 11.1, 6.2, 5.8 |
| 250 µs, all but ledgers | 56.1, 54.5 | 328, 319 | 1.86, 1.83 | 6.4, 6.5 |
| **500 µs, gateways** | 49.4, 48.0 | 332, 318 | 2.23, 2.18 | 9.1, 6.1 |
| 500 µs, all but ledgers | 51.5, 47.5 | 343, 316 | 2.36, 2.23 | 7.9, 7.2 |
| 1 ms, all but ledgers | 42.1, 38.2, 37.8 | 310, 285, 278 | 3.73, 3.58, 3.58 | 11.1, 11.1, 10.4 |

("All but ledgers" is gateways, executors, relays and stores.) We chose 500 µs on gateways alone: it saves a fifth
of their CPU for 0.65 ms at the median, and no clear change in the tail. A millisecond everywhere saves 15% of the
cluster's CPU at this rate, but takes half of the reads' limit, and a chain of calls would pay it at every hop. At
saturation naps should change nothing, as turns fill the period anyway.

Those runs were of commit `033ac37`. Naps would also slow a few clients that each wait for their answer, so the pacer
now goes without for 50 ms in each second, and stays off if napping brings a quarter less work. That rule is tested
in simulated time only.

**Later**, naps of 1 ms were turned on for all four roles after all: see [tuning](tuning.md).
