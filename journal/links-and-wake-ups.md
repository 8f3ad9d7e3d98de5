# Links within a machine, and when to wake up

**Problem.** An empty function cost 60 µs, and a third of a gateway's time was in waking and being woken. Every role on a
read's path napped for a millisecond or two between turns. That saved an eighth of the CPU, but a request paid for a nap at
each hop, and reads' median was 4.2 ms. Several heuristics decided when not to nap.

All figures are the yardstick's evening mix at 16,000 requests/s on 8 cores, in windows of 5 s: the median and range of three
runs. [Every window is listed](runs/links-and-wake-ups.txt). *Serving* is the CPU of gateways, caches and executors, in µs a
request; *all* adds storage and controllers. The host was a virtual AMD machine on which waking a thread is very dear, so trust
the ratios. 3a8b790 was not run on it. Latencies include 0.6 ms of the driver's own lateness.

## The shape

A local cluster has three serving nodes, and a gateway keeps to its own machine's executors. It **packs** requests onto as few
as the load needs, because six half-idle executors had cost 240 µs where two cost 185. To know how many that is (all reasoned):

| Signal | Why not, or why |
|---|---|
| Use the first executor whose queue is short | Needs no measurement, but under load an affinity goes anywhere |
| The time for which requests are outstanding | Counts waits for a ledger as work |
| The executor's own time in functions | Misses its second thread, so slow calls would all crowd onto one |
| **The agent's report of CPU time** | It exists already, for the scaler. It is 250 ms old, and until then a long queue overflows to the spares |

A dead executor's affinities go to a spare for good, as its replacement starts cold. One affinity in 64 keeps the spares warm.

## Coalescing

| Window | Serving | All | Reads' median | Reads' p99 |
|---|---|---|---|---|
| None | 169 (156 to 188) | 214 | 1.28 | 4.6 (4.2 to 10.4) |
| 125 µs | 176 (162 to 183) | 226 | 1.36 | 4.2 (3.6 to 5.2) |
| 250 µs | 166 (156 to 171) | 211 | 1.44 | 4.3 (3.5 to 5.5) |
| 500 µs | 148 (138 to 157) | 194 | 1.64 | 4.4 (3.5 to 4.9) |
| **1 ms** | 127 (118 to 140) | 176 | 2.04 | 4.9 (4.0 to 6.1) |
| Naps of 1 ms everywhere, much as before | 112 (103 to 133) | 168 | 3.12 | 9.2 (8.4 to 10.2) |

Only new work from the network is held back, and only at gateways: a batch that forms there stays a batch on the later hops.
We first took 500 µs, the longest window that leaves p99 alone, and then 1 ms: the main job counts CPU within a p99 of 20 ms, and
1 ms saves a tenth of the cluster's for 0.4 ms of median. **It still costs 8 µs more than the naps did**, for two thirds of their
median and half their p99. No window reaches a median of 1 ms on this host. The other tables on this page are from before that change.

A few clients that each wait for their answer are slowed: once two overlap, each may make only 1,000 requests a second. One
alone is not held back, as it never brings two requests at once.

**Wrong guess.** We first chose 250 µs, which saves nothing. A gateway gets a request every 190 µs, so such a window gathers
little more than one, and adds a timer's wake-up of its own.

## Rings against TCP

Rings have since been [replaced by Unix sockets](what-each-mechanism-earns.md).

| Serving, each role on its own thread | No window | 250 µs |
|---|---|---|
| TCP on loopback | 236 (a noisy run), 228, 192 | 228 (noisy), 205, 174 |
| **Rings in shared memory** | 181 (noisy), 175, 193 | 168 (noisy), 165, 172 |

Rings won by a fifth in two runs, and tied in the third. What they save is the kernel's TCP path and the reader's system call. They
cannot save the wake-up, and at this load the other side is nearly always asleep.

- **The doorbell is a byte on the Unix socket**, not an `eventfd`. Whoever shares an `eventfd` can clear its `O_NONBLOCK` and
  fill it, and the gateway's next write would then block. The socket is edge-triggered and read once in 16 wake-ups.
- **A ring is a stream of bytes, which the reader copies out.** Decoding in place would let a hostile executor change a string
  after it had been checked as UTF-8.
- **An answer is still copied six times** between the engine and the kernel: into a message, a frame and the ring, and out into a
  buffer, a message and the response. We had meant to remove three. But all copying on a gateway's thread came to 2.0 µs of
  44 in a profile on an Intel host, the cache's included, and checking UTF-8 to 0.55. Sending took 12.3 and waiting 7.0.

## Sharing threads

| At 500 µs | Serving | Reads' p99 |
|---|---|---|
| Gateway with cache, and relay with store | 148 (138 to 157) | 4.4 (3.5 to 4.9) |
| **A thread each** | 141 (140 to 150) | 3.4 (3.3 to 3.6) |

**Wrong guess.** We expected one wake-up to serve both roles. But a cache wakes a hundred times a second and a gateway thousands
of times, so there is little to share, and a request waits while a tick's changes are taken in. Relays and stores cost the same
either way. Roles now share only on one or two cores, where they cannot run side by side anyway; that case was not measured.
A ledger never shares, as it waits for its disk.

## Gateway and executor: together or apart

`8f46f4c` has the together side, as `HENCE_EXECUTORS=inline`: the executor is one more machine on the gateway's thread. These
figures are from a twin of it, with one executor a machine, where the apart side had a spare too.

| At 500 µs | Serving | All | Reads' median | Reads' p99 |
|---|---|---|---|---|
| Together | 109 (102 to 116) | 157 | 1.47 | 3.9 |
| **Apart** | 141 (140 to 150) | 189 | 1.53 | 3.4 |

Together is cheaper by a sixth of the whole, and we did not take it:

- Code that escaped the engine would be in the process that holds every app's clients, the key that signs tokens, and the
  writable cache. No sandbox can be put between two threads.
- An executor's death would close its machine's connections, lose their answers and empty its cache.
- A function that computes for 20 ms would stall every app's requests on that machine.

The gap is two wake-ups for each batch, so it should close as batches grow; we did not measure near the top rate. Pinning a
gateway and its executor to one core might win some of it back. We did not build that: it could help only while the two together
need less than a core, which is never so at a peak.

## Ticks and barriers

**Commits.** A commit between ticks is published no sooner than one just before the tick. So ledgers now commit every 10 ms and
not every 5, which halves their syncs and adds 2.5 ms to a write's median. They cost 10 to 11 µs a request on this host, and
controllers 4 to 5. Nearly all of both is wake-ups and syncs, at a rate that does not grow with the load.

**Barriers** had a p99 of 73 ms: two ticks for the floor to trail the frontier, and then two renewals by the slowest gateway. Now
the gateway that holds one tells the controllers, which ask all gateways at once. The messages are only hints, so the argument for
safety is as it was, and renewals could become a third as frequent. In windows of 5 s, p99 was 22 to 32 ms.

The floor still trails by half a tick for a barrier. With none, every request would wait for a cache that is a moment late. After
these runs, commits were moved from 0.5 to 1.5 ms before the tick, since one that is stamped late waits a whole tick more. That is
reasoned, and was not measured.

**The chain** of ten functions on ten executors has a median of 1.4 to 2.1 ms here, against a goal of 1. It is twenty wake-ups, one
after another. Only spinning would shorten them, and nine executors would spin for each chain.
