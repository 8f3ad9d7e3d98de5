# Routing: what "load" means, and when to refuse

**Problem.** A gateway must keep a user on one executor, let no hot user swamp one, leave a frozen executor within
250 ms, and refuse overload at once. Yet a refusal counts as infinitely slow, so it must not refuse for a hiccup.

## Load is not requests in flight

The usual measure fails here (reasoned). While a ledger fails over, thousands of writes are in flight and cost their
executors nothing. A limit on requests in flight would then refuse reads, which are promised to go on.

A load figure in each reply was the second idea. It is stale exactly when it matters: an executor that has stopped
answering sends none.

Executors start requests in order, so **an answer proves that all requests sent before it have been taken up**. Load
is the number sent since the last one answered. It needs no field on the wire, ignores blocked requests, and grows
by itself on a frozen executor, which moves its users away after a dozen requests, long before any timeout. A pong
proves the same, for when every request is a slow one.

That last step had a hole, found by reading the executor and not by a test: it answers pings as it reads them, ahead
of the work that it has queued, so pongs would have opened the window for ever. It now says `Busy` above 128 ready steps.

## Frozen or slow

Silence for 30 ms brings a ping, and 100 ms more a second attempt elsewhere. The first attempt stays valid, and the
first answer wins. A request moves only to an executor that is not silent too, so a stall of a whole host causes no
storm. The first version had no other limit. A fault run on a host with a load average of 400 then left executors
overloaded for 17 s, and duplicates were suspected (not proved). A request's patience now doubles with each move.

## When to refuse

| Rule | Verdict (reasoned, except the last) |
|---|---|
| A short queue | Refuses after a 100 ms hiccup at 16,000 requests/s. |
| A long queue | Under overload every request waits longer than its client will. |
| CoDel: refuse once the wait has stayed high | Refuses 500 clients that each wait for a slow mutation, although their queue can never grow. |
| **Refuse once more than 512 have stood for a second and the queue is not shrinking; then keep it at 512** | Chosen. It also refuses behind a head that has waited 3 s, for very slow functions. |

`crates/gateway/tests/gateway/routing.rs` holds each case, in simulated time with stand-in executors:

| Case | What the test requires |
|---|---|
| Three times capacity | Over 95% of capacity is served, each within 100 ms; the rest get 429 within 1 ms; another app is untouched |
| Every executor stalls for 600 ms at 60% load | No refusal, and under 200 of 32,400 requests sent twice |
| 500 clients in a closed loop, 2 ms a call | No refusal |
| One affinity brings 3.6 executors' worth | All within 10 ms |
| One of three executors freezes | Those caught finish within 160 ms, later ones within 10 ms |

**Weak points.** The first second of a real overload is queued, not refused, up to 10,000 requests an app. An idle
executor that is frozen is found only by sending it a request, which each gateway does once.

## Floods, on a real gateway

With a limit of 20,000 files: 19,000 connections that each sent half a head took it from 20 to 27 MB, and both an old
and a new client were served. Three hundred unfinished 4 MiB bodies (1.2 GB) took it to 458 MB, against a budget of
256 MB of bytes held; the rest is taken to be spare capacity in buffers and the allocator. A 3 MB call was still served.
