# What causality costs

**Problem.** Published systems pay 7 to 37% of their throughput for causal consistency. We aimed for under 10%.

**Method.** A build with `RUSTFLAGS="--cfg break_rules"` leaves causality out if `HENCE_BROKEN_RULE=0`; an ordinary
build cannot. It drops tokens, leases, barriers and the checks on snapshots. It keeps frontiers and the stores' history,
so **the figure is a lower bound**. Both sides ran that binary, as in [pushes-misses-and-ticks](pushes-misses-and-ticks.md).

| | On | Off | Cost |
|---|---|---|---|
| CPU µs a request, hot | 329, 326, 310 | 299, 299 | About 9% |
| Cold | 599, 562, 594 | 536, 584 | About 6% |
| Barriers' median, hot, ms | 56, 55, 56 | 4.6, 4.7 | |
| Wrong answers in a run | None | 1,800 to 4,800 | |

The cost compares medians. It is CPU at a fixed rate, not throughput, and the cold ranges overlap. Two more runs
with causality off, one hot and one cold, ended without any report; we did not find out why.

With it off, `hence bench` saw effects without causes, users missing their own writes, counts going backwards and
hidden posts shown, within seconds. It also reported 1 to 6 lost writes a run, which we take to be stale reads in
its audit but did not confirm.
