# No probes on one machine, and what is left of a gateway's time

**Problem.** At 60,000 requests/s on 8 cores, [gateways took 31 µs of a request's 117](runs/steady-after-the-trained-build.md), and the whole had to come to about 100.

## Probes

The manual said that a cluster from `hence up` sends no [probes](unseen-pauses.md), since a pause stops its controllers' clocks along with its gateways'. It did send them: each of its nodes has a loopback address of its own, and so passed for a machine.
A node now tells its gateway that the cluster is local. **A cluster on many machines gains nothing.**

This had been [passed over](a-lean-gateway.md#not-built) so that local clusters would test probes. But `hence-check` and the tests of many machines use `hence join`, and still probe. `scripts/train` no longer does, so the code of probes is built as if it were rare.

## What each change gained

Variants took turns of one second in one run, in random order, on six cores of a shared AMD host, with an untrained build. A small driver sent Murmurline's pages, threads and reactions over HTTP/1.1, for 60,000 cached users.
These are the gateways' median µs a request. The whole cluster's varied by more than any of these gains.

| | 24,000/s, seven turns each | 38,000/s, twelve turns each |
|---|--:|--:|
| As it was | 50.8 | 41.3 |
| **No probes** | **40.2** | **37.9** |
| 1 ms between a gateway's turns | 45.4, with probes | 38.0, without |
| 2 ms between them | 45.0, with probes | |
| All gateways look for requests at the same instants | 47.7, with probes | 36.7, without |
| Gateways run as `SCHED_BATCH` | | 37.3, without probes |
| An affinity stays with its executor for 8 ms of queue, not 2 | 50.2, with probes | |

The host stole more in the first row's turns at 24,000/s than in the second's, 10% against 4%, so that gain is likely overstated. The gain shrinks as the rate rises, since more requests share each probe. Expect 2 to 3 µs at 60,000/s, which was not measured.
Naps saved only what the probes' wake-ups had cost. The rest were within the noise, and none was kept.

## Where the rest goes

This is one profile of the trained build at 24,000/s, with probes, while the host stole 40% of the time.

| | Share of the gateways' time |
|---|--:|
| Sending responses: TCP, and the loopback's delivery to the driver | 27% |
| Waking the driver's threads, within those sends | 13% |
| Reading requests and executors' answers | 9% |
| `epoll` and switching threads | 6% |
| Sending to executors and other nodes | 4% |
| Copying, outside the kernel | 5% |
| All of Hence's own code, in which no function has 3% | 29% |

So over half is the kernel's work on one read and one write for each request, which HTTP/1.1 does not let a gateway batch. Checking and signing tokens is about 2%, and parsing a request's head about 2%. No change to either could be measured on this host.

**Not built.** Once answers take over 40 ms, the kernel acknowledges each request in a packet of its own. That was 7% of a gateway's time in an overload, and 1% otherwise. `TCP_QUICKACK` would have to be cleared again for each request.
