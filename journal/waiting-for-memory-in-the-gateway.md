# A gateway waits for memory

**Problem.** A gateway took about 31 µs a request on one machine, against a floor of 14, and 63 on a fleet. The aim was to take a third off. **It was missed: the gain is about a twelfth over HTTP/1.1.**

**Method.** Two clusters of one serving machine each ran side by side on the same four cores, at 8,000 requests/s each, with untrained builds. The host was a crowded virtual AMD machine, on which a gateway took 37 to 47 µs.
Two copies of one build differed by 2 to 6%. So changes under 1 µs were judged by their own functions in one profile of each side, with the kernel's time as a control.

## Where the time was

| µs a request | HTTP/1.1 | HTTP/2 |
|---|--:|--:|
| Sending, with the loopback's delivery | 13.4 | 3.2 |
| Waking those that it sends to | 4.2 | 2.3 |
| The rest of the kernel: reading, `epoll`, switching | 6.5 | 4.5 |
| HTTP, with the `h2` crate | 5.7 | about 22 |
| Checks, tokens, routing and messages | 13.4 | about 14 |

The gateway's own code has no hot loop. Its hottest instructions were first touches: of a free block, of a connection, and of the call that a reply is for. Each had gone cold since the last batch.

## What each change gained

| Change | µs a request |
|---|---|
| The allocator keeps its free blocks in arrays. Its list had run through the blocks, so each allocation read one | In `alloc`: 1.1 to 0.25 in a gateway over HTTP/1.1, 2.6 to 0.7 over HTTP/2, and about 8 to 3 in the cluster. Some of that returns where a block is first written, and the cluster's total showed no clear gain |
| The allocator asks mimalloc for no alignment. For 16 it added 15 bytes, and so took the next larger class for three sizes in four | **4 to 11% of the cluster's heaps**, in six readings, and no time |
| A batch's calls and connections are fetched together, its buffers start at their usual size, and sockets are called without the C library | 2.1 over HTTP/1.1, and 1.9 over HTTP/2 |
| A repeated key is hashed once, and a head is read with less work | 0.7 |
| Logs below `info` are left out of a release, as the `h2` crate kept asking for them | About 1 over HTTP/2 |
| An HTTP/2 header has a block of its own, and dates stay out of the compression table | 0.5 |
| Only what ends a partial frame is copied | Too little to measure here |

| Gateways, µs a request, two runs each | Before | With all of those |
|---|--:|--:|
| HTTP/1.1 | 46.7; 44.8 | 44.2; 40.8 |
| The same, outside the kernel, by a profile | 22.6; 24.0 | 19.3; 20.4 |
| HTTP/2 | 43.3; 47.0 | 42.6; 43.1 |
| A route, at 3,900/s, three runs | 60.3; 63.5; 55.5 | 58.5; 61.4; 53.2 |
| An update of a live query, at 1,900/s, three runs | 124; 125; 118 | 123; 121; 116 |

The first three rows' build also prefetched bodies, which was dropped. A trained build inlines much of what is left, so its gain may be smaller.

## Holding answers sooner

Threads for HTTP [slept through their window](the-hop-to-an-executor.md#one-serving-machine-of-8-cores) only once it was 4 ms, at 85% busy cores. A fleet's serving machines were 60 to 80% busy, so each turn of the gateway woke those threads.
They now do so from 60%. These are three runs side by side, with two such threads, over HTTP/2 at 11,000/s on five cores.

| | Gateway and HTTP, µs | Switches to HTTP's threads, a request | Reads' median, ms | p99, ms |
|---|--:|--:|--:|--:|
| At once | 57.0; 52.9; 57.3 | 0.18; 0.18; 0.16 | 5.5; 5.4; 4.8 | 18.7; 22.8; 27.1 |
| **Once a window** | 51.0; 49.1; 55.4 | 0.10; 0.12; 0.10 | 6.2; 6.1; 5.1 | 18.9; 25.1; 30.1 |

So this buys CPU with latency. On a fleet it should also save packets, for which all else there waits. That was not measured here.

## Wrong guesses

| | What happened |
|---|---|
| Prefetching the next free block at each allocation | The prefetch stalled nearly as long as the read had, probably because it misses the TLB |
| Prefetching the next answer's body during a send | It saved 0.2 to 0.4 µs of copying, and cost about as much |
| Writing every response into the same warm block | Copying took 2.25 µs against 1.8 |
| That `rep movsb` is slow on this processor | Without it, copying took the same share |

## What stands in the way

- **HTTP/1.1:** the kernel has 56%, for one read, one write and mostly one wake-up of the client. A third could come only from halving all the rest and more, where no line has over 2%.
- **HTTP/2:** the `h2` crate and its headers take about 40%. [Our own framing](http-2.md#our-own-framing-built-and-not-used) would save most of that, and was turned down for safety.
- **An answer is still copied twice in the gateway**, for about 1.3 µs. To avoid that, a message would have to borrow from the buffer that it was read into.
- **With threads for HTTP,** blocks that one thread allocates and another frees cost 1.8 µs in mimalloc.
