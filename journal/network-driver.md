# The network driver: epoll on one thread, and connections that give up

**Problem.** Every role is a state machine that wants "these messages came, now poll". A small message costs
microseconds of system calls and wake-ups and well under one to decode, so the driver decides much of the CPU a
request. It also decides how soon a healed partition is over.

## The loop

| Option | Why not, or why |
|---|---|
| tokio, a task for each connection | Reasoned only: a channel and a task switch on each side of the machine, and executors hold a JavaScript runtime that cannot move between threads. |
| mio | Read, not measured. It rounds timeouts up to a millisecond, too coarse to pace a group commit. It is edge-triggered, so one read for each readiness needs a list of sockets that may hold more. |
| **epoll directly, level-triggered** | 100 lines. One read for each ready socket is right by construction, and fair. `epoll_pwait2` gives microsecond deadlines. The price: Linux only, and the kernel looks at each ready socket once more (`sock_poll` and `tcp_poll` were 2% of a gateway's samples on the yardstick). |

## Healing

TCP doubles its wait after each retransmission, so the longer a cut lasts, the longer the silence after it.
Measured in a network namespace, dropping every packet and then none: seconds from the healing until a message
got through, one run each. The driver's client sent every 25 ms; the plain socket had one byte outstanding.

| Cut for | 0.5 s | 1 s | 2 s | 4 s | 8 s | 15 s | 30 s |
|---|---|---|---|---|---|---|---|
| A plain TCP connection | 0.33 | 0.64 | 1.32 | 2.77 | 5.42 | 11.73 | 23.61 |
| The driver | 0.14 | 0.46 | 1.12 | 0.22 | 0.02 | 0.22 | 0.22 |

Plain TCP would by itself break the promise to converge within 10 s. The driver drops a connection whose data
has gone unacknowledged for 3 s, and a dial after 1.2 s.

Keepalive probes every second or two would also find connections that are half dead *and* idle. We did not take
that (reasoned): 3,000 executors times 30 gateways is 90,000 connections, and a packet costs about 25 µs on the
fleet. A machine that waits needs its own timeout anyway, as a frozen peer's kernel goes on acknowledging.

## A wrong guess

These hosts default to BBR, which paces packets, and it showed in a profile. Switching the sockets to Reno changed
nothing that could be seen: 37.8, 31.5, 34.3 and 33.7 µs of gateway CPU a request with BBR, and 34.2, 32.9, 41.5 and
34.3 with Reno, alternately, on a shared host. That was loopback; between machines it has not been tried.
