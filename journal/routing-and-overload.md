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
of the work that it has queued, so pongs would have opened the window for ever. So it says `Busy` when it has enough to do.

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
| **Refuse once more than 512 have stood for a second and the queue is not shrinking; then keep it at 512** | The first version. It passed the simulated cases below, and failed on a real cluster. |

`crates/gateway/tests/gateway/routing.rs` holds each case, in simulated time with stand-in executors:

| Case | What the test requires |
|---|---|
| Three times capacity | Over 95% of capacity is served, each within 100 ms; the rest get 429 within 1 ms; another app is untouched |
| Every executor stalls for 600 ms at 60% load | No refusal, and under 200 of 32,400 requests sent twice |
| 500 clients in a closed loop, 2 ms a call | No refusal |
| One affinity brings 3.6 executors' worth | All within 10 ms |
| One of three executors freezes | Those caught finish within 160 ms, later ones within 10 ms |

### What the simulated cases missed

Their functions all cost 0.2 to 2 ms. On a real cluster, two executors ran a query that only computes, offered
three times what eight clients in a closed loop had just got from them, for 10 s, and then 40%. Clients hung up
after 1 s. The table has the answers that came in time, as a share of that closed-loop rate (which understates the
capacity for cheap functions), and their median, over seconds 4 to 10. One run each, on a shared and busy host.

| Loop's iterations (closed-loop rate) | Limits as counts | + executors limit by time, clients' hang-ups count | + windows narrow, old requests are shed |
|---|---|---|---|
| 30,000 (1,216 to 1,728/s) | 145 to 156%, 692 to 753 ms | 121 to 135%, 113 to 129 ms | 120 to 142%, 77 to 83 ms |
| 150,000 (343 to 439/s) | not run | 91 to 103%, 239 to 331 ms | 108 to 120%, 97 to 105 ms |
| 500,000 (112 to 139/s) | **0%**, no 429 at all, and still 0% 4 s after the load fell | 65 to 93%, 200 to 345 ms | 87 to 94%, 165 to 198 ms |

A count is the wrong unit: 128 ready steps of 15 ms are two seconds, so everything that ran was already unwanted.

- An executor now takes about 25 ms of work, by the recent cost of a step, and ends a turn after 2 ms.
- That alone bounced requests to and fro (304,332 re-sends at one gateway; 8,134 after the next step, with one more
  case run). `Busy` now halves the executor's window, and each answer widens it by one.
- A queue counts as long at 512 requests, at 1.5 s, or when clients hang up in it. Once it has stood for a second,
  arrivals are refused while its head has waited 50 ms, and what has waited 500 ms is shed.
- Calls in an executor's slow lane look blocked, not queued, so the lane has its own limit and its own refusal,
  `Crowded`. With 3,000,000 iterations (18/s; clients waited 10 s) it gave 83 to 101%, at 409 to 503 ms.

Not taken (reasoned): serving the newest first, which shedding the old does without starving anyone; and folding a
retry into an attempt with the same key, which ties it to the very attempt that its client gave up on.

**Weak points.** An overload's first one to three seconds are queued, not refused, up to 10,000 requests an app, and
useful throughput dips while they are shed (to between 42 and 72% in seconds 2 to 4, for the dearer functions). An idle
executor that is frozen is found only by sending it a request, which each gateway does once.

## Floods, on a real gateway

With a limit of 20,000 files: 19,000 connections that each sent half a head took it from 20 to 27 MB, and both an old
and a new client were served. Three hundred unfinished 4 MiB bodies (1.2 GB) took it to 458 MB, against a budget of
256 MB of bytes held; the rest is taken to be spare capacity in buffers and the allocator. A 3 MB call was still served.
