# Gateways that keep to their own machine

**Problem.** On 200 machines, 42 gateways and 3,000 executors had 126,000 connections, each too quiet to batch. An
executor's packets a request rose from 1.1 to 11, and a gateway's machine spent 898 µs on a request, 183 of them in
Hence ([the fleet's results](fleet.md)). Loopback costs little by comparison.

## Options (all reasoned; only the last was built)

| Option | Verdict |
|---|---|
| Each gateway uses a fixed subset of executors | Fewer connections, but still two trips over the network, and a user has a cache for each subset |
| A gateway forwards to the gateway on the user's machine | Needs nothing of clients. But the product becomes gateways × gateways, with the same packets |
| Redirect the client to the user's machine | A new round trip, and a new thing for every client to understand |
| **A gateway on every machine uses the executors there, and clients hash the user** | One trip over the network. The hashing is what load balancers already do |

It is a setting, and off by default. Behind a balancer that does not hash, every machine would have to cache every
user, and nothing would look wrong but the hit rate. A call from one function to another still goes by the whole roster.

## What keeps it small

- A roster's local executors and six neighbours are worked out when it changes, so a request never looks at 3,000 slots.
  A local executor keeps its place when another dies, and so keeps its users.
- The neighbours are fixed, and one that says `Busy` is left alone for half a second. When every machine is full,
  moving a request gains nothing and costs four packets.
- The whole roster is used when an app has no executor here, when all here and all neighbours are dead, or after a
  request has failed four times.

A test in which only one executor of 22 can serve failed, and showed a hole that default routing had too: a request
only ever tried the first 24 choices of its affinity. If those were dead but still on the roster, it waited at the head
of the queue. It now also tries from a random slot, and after four failures goes round the roster.

## Clients

`hence bench` and the SDK rank gateways by rendezvous hashing. One that fails, and has served no later request, is
passed over for two seconds, and then gets one request. The bench also passes over a gateway that owes it four answers
more than twice the average, which is what spreads a hot user or relieves a slow machine. Its share of requests to a
random gateway is as before, and so is the random gateway after a barrier.

With 150 URLs (other spellings of two gateways), two driver threads at 5,000 requests/s used 49 µs of CPU a request, and
held 2,159 connections after a cold start. With three URLs one thread had used 47 µs, at other rates. One run each, on a busy host.

**Later**, local routing became the default: see [links-and-wake-ups](links-and-wake-ups.md#the-shape).
