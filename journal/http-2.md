# HTTP/2, and whose HTTP/1.1

**Problem.** Over half of a gateway's time is the kernel's, reading one request and writing one answer at a time. We expected that a load
balancer speaking HTTP/2 would let one system call carry many. And our HTTP/1.1 is made by hand, which is worth it only if a library would
cost over 3% of the cluster's CPU: 2.5 µs a request, at the 85 µs that we are aiming for.

## What was built

| Option | Verdict |
|---|---|
| hyper on a runtime of its own | Reasoned. Two more hops between threads for each request, which is what the serving path has just got rid of |
| **The `h2` crate, polled from the gateway's loop** | Kept. It reads and writes buffers, and the server writes the socket once a turn |
| hyper for HTTP/1.1, polled in the same way | Built in `a6d7d23`, behind `HENCE_HYPER=1`, without limits on time or memory. Removed in `e7e00f3` |
| Our own HTTP/2 | Not built. Its attacks are many, and the crate has met them |

## Measured

`scripts/measure --serving 1 -- --users 2000 --rate 10000 --no-limits`, with `BALANCER=h1` or `h2` for HAProxy, on a release build of `a6d7d23`.
The four took turns, three times. All of it ran on four cores of a busy machine, so **small differences mean little**. The figures are µs a request
on the thread that the gateway shares with its machine's cache. The split is from `perf`, over part of each run. No answer was wrong.

| | In all | User | Kernel |
|---|---|---|---|
| Our HTTP/1.1 | 44.4, 40.9, 39.3 | 18.4, 17.1, 14.0 | 26.0, 22.1, 23.2 |
| hyper's HTTP/1.1 | 43.2, 48.1, 42.5 | 18.8, 24.0, 18.6 | 23.0, 23.0, 22.5 |
| Behind HAProxy: our HTTP/1.1 | 38.3, 38.3, 39.9 | 17.4, 17.9, 17.1 | 20.1, 21.3, 22.0 |
| Behind HAProxy: HTTP/2 | 49.8, 49.8, 50.2 | 31.4, 30.9, 31.7 | 19.3, 19.4, 19.0 |

On the `quick` profile at 6,000 requests/s, user time was 24 to 26 for ours, 31 to 35 for hyper, and 42 to 51 for HTTP/2.

**Our HTTP/1.1 stays, narrowly.** hyper added 0.4, 6.9 and 4.6 µs of user time, and does the same work in the kernel. That is over the bar in two
pairs of three, and in all three on the other profile. It is worth measuring again on a quiet machine.

**Wrong guess: HTTP/2 saves no CPU.** It costs the gateway 11 µs *more*. The kernel saved 2 µs, we think because a turn at this rate has few answers
for each connection, and 4 KB must be copied for each however it is framed. The crate added 14 µs, with a flat profile: allocation, locks, header
compression and the streams' bookkeeping. It is worth having for fewer connections and TLS handshakes, and because a client can give up on one call without
closing a connection. Where the gateways' CPU matters most, a balancer should keep HTTP/1.1 connections open instead. We did not measure HAProxy's own CPU, or TLS.

## What real clients taught us

Node and HAProxy worked at once. curl never showed a 413. We answered and then reset the stream with `NO_ERROR`, as RFC 9113 suggests, and it took
that for a failure. The rest of a refused body is now read and dropped.

The crate's default closes a connection on which 20 streams are reset before they are accepted. A balancer could cause that whenever a gateway pauses, so
the limit is 1,024. Calls whose streams were reset count against their connection until they end, which is what bounds a flood of resets.

## Our own framing: built, and not used

On 28 serving machines under HTTP/2, the threads for HTTP took 38 µs a request. On one machine the crate was about a third of a gateway's time: it locks each stream's state,
builds a `HeaderMap` in both directions, and compresses every response. No setting avoids those.

[http-2.patch](http-2.patch) replaces it with about 1,100 lines. A head is decoded into one buffer, and a response is written straight into the socket's, with no table and no Huffman code.
A connection gets a fixed amount of work in a turn. It passed the gateway's tests of HTTP/2 unchanged, and had no independent check.

| `hence bench --http2` at 20,000/s on six cores, one run each | Gateway, µs a request | Executors, which barely changed |
|---|--:|--:|
| The crate | 48.7 | 66.2 |
| The patch, with [the leaner gateway](a-lean-gateway.md) | 35.9 | 59.4 |
| HTTP/1.1, for comparison | 46.7 | 66.1 |

Executors took a tenth less too. That may be the host's drift, so the gain is between 8 and 13 µs.

**The crate stays.** This code faces the internet, where a library that has met years of attacks is worth 5 to 7% of a request's CPU, and the shipped balancer speaks HTTP/1.1 to gateways anyway.
The patch was on the main branch as 3fcbdfc2, and was reverted. A response's headers now share one buffer and have constant names, and a connection's buffer starts at its usual size.
