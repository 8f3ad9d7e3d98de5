# Leaving a machine that is slow

**The problem.** A dead machine was routed round in a fraction of a second, and a slow one never. A relay was left only after 150 ms of silence, a member after 130, and a gateway
after two failed health checks. On borrowed machines, one in eight lost over a tenth of its time in a typical 5 s.

**The design** (3c85c5a5). `wire::flow::Outliers` adds up the time that each peer has wasted beyond what a fellow needed, lets that decay over 10 s, and ejects a peer once it is
0.75 s more than twice the median fellow's. Caches use it for relays and stores, leaders for members, and controllers for gateways. It replaced the ledger's rule for disks that stall, which needed 3,000 syncs.

| Other measures | Why not (reasoned; none was built) |
|---|---|
| A moving average of latency | One long pause moves it as far as lasting slowness does |
| A count of lost races | A peer that is 10 ms late would be left as soon as one that is 200 ms late, though a move has a cost |
| The worst delay of each of the last few periods | It needs one time scale for a stutter, and another for a stall twice a second |

## What it gains

[Later runs](runs/slow-machines.md) were on a quiet machine, at six times this rate.

`scenario slowness ROW --rate 4000 --users 20000 --seconds 12`, with quick builds, once each, on six cores of a host whose load average was 55 to 150. The top rate was not searched for,
so this is not known to be 60% of it. Each figure is the seconds over 20/50 ms, of 12. Up to two of the four seconds before a fault were over as well.

| Fault | 2da118bd | cfd424a0 | 53e01255 |
|---|--:|--:|--:|
| A relay's link is 56 to 80 ms late | 12 | 2 | the first 3, and 3 later |
| A backup is stopped 80% of the time | 12 | 3 | the first 2, and 1 later |
| The leader is | 12 | | 2 |
| A serving machine is, behind HAProxy | 12, and 1,918 requests failed | 2 | the first 2, and 1 later |
| Every disk stalls for 4 s (of the 8 s after) | 3 | 1 | the first 3, and 1 later |
| A store answers in 300 ms | 1 | | 0 |
| One line is imported into another app | 1 | | 0 |
| Late calls are sent again (and the longest of them) | 3 (896 ms) | | 1 (300 ms) |
| A store is lost (of 20 s) | | | 2, and none refused |

The first two and the fourth and fifth figures of the last column were taken at a load of 122, when the p99 of calm seconds was about 15 ms. The last four rows owe nothing to this design.
Neither release failed over when the one ledger's disks stalled together, so that row measures only how fast the backlog clears. Failovers in vain need several ledgers on a node, and were ended in the simulation.
Of the two seconds, about one goes in gathering the evidence. Ledgers were small here. A member is left only once its successor has copied the receipts, which [a simulation](runs/slow-machines.md#with-an-hours-receipts) puts at up to a minute for a large one.

With the rule about load (a0af0071), a `dev` build at a load of 103 was over the limits for the first 2 s of the slow link and of the stopped backup, 3 s of the serving machine, and 4 s after the disks.
The link and the serving machine each had one more such second later. 57, 0, 253 and 18 requests were refused or lost.

## What went wrong

- **A stall that all members shared was blamed on the leader,** as only it had timers to be late for. Backups now keep one too, and report their lateness.
- **Comparing each member with the slowest other in the same round** told equals apart, when their stalls overlapped unevenly. Each now has its own debt, and only the debts are compared.
- **Probes were sent in the turns that the relay's own ticks gave,** so they found a relay that was stopped 80% of the time running every time. They now have a timer, with random pauses.
- **Load passed for slowness.** The back-off between ejections was meant to cover that, but each cache has one for each shard. Under a flood of writes on 49 machines, busy relays lost to idle ones: caches moved 88 times
  in the run, most of them within 13 s, and ledgers were copied at the worst moment. Elapsed time cannot tell a busy thread from a stopped one, so since a0af0071 each side asks the kernel whether it has been
  running or runnable for over half of the time. The price is that a machine which is both busy and slow is kept.
