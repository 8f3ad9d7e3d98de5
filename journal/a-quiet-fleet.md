# A quiet fleet

Every controller hears every node. On small VMs, where a lone packet costs about 120 µs, an idle controller's machine
was 30% busy with only nine gateways. The next fleet has 150, each with an agent and a hub.

`crates/sim/tests/chatter.rs` runs that fleet's real roles on the simulated network (5 controllers, 12 ledgers, 30 stores,
12 relays, 3,000 pretended executors, a tick of 50 ms, no calls). It counts writes, in and out. TCP's own acknowledgements
come on top, and under load so does a report of demand from each gateway with each heartbeat.

| | Writes/s, a controller | Writes/s, a gateway's machine | Age of what a gateway knows is cleared |
|---|---|---|---|
| Before (`f5256c9`) | 17,296 | 565 | 197 ms |
| Periods that grow with the fleet (`85c0263`) | 2,645 | 80 | 528 ms |
| Longer still, and storage's too, once we knew what a packet costs | 1,963 | 65 | 683 ms |

The last column is about what a barrier takes. Of the 1,963, by arithmetic: 900 are renewals and grants, 450 the heartbeats
and pulses of gateways, agents and hubs, 250 those of the rest, and 300 the ledgers' ticks and their answers.

## Leases

| Option | |
|---|---|
| Hurry only while a barrier waits | One request in 270 of Murmurline's is a barrier, so on a fleet one always waits, and it waits for *every* gateway |
| Ask only a majority | Saves two fifths. But a controller that fails must then be replaced before the lease ends, where now it is not missed |
| A tree of gateways | Scales, but puts a second kind of lease into the one argument that must not be wrong |
| **Share 250 renewals a second among the gateways, and ask controllers in turn** | No change to the argument |

Only the last was built. Asking in turn costs nothing, and takes most of a period off a barrier, since the floor that one
controller grants is reported to the next a moment later. On one machine with two gateways, at 1,500 requests/s, barriers'
median went from 53 and 52 ms to 49 and 46 ms, although the period went from 25 to 30 ms (two runs each, on a busy machine).

A lease is renewed at least three times in its life, so past 83 gateways the load grows again unless the lease is
made longer. With thousands of gateways the tree will be needed.

## Maps and rosters

Each new epoch or moved range sent the whole map to every role, and most of them use neither. Gateways, agents and hubs
now get only versions that change nodes, apps or settings. Rosters go out as revisions. A death never
[changed a roster](replace-at-the-same-address.md). In the 15 s after a zone was healed, the first controller's
traffic was 6.9 MB/s before, and 1.3 MB/s after.

## A lost zone

On 200 machines, cutting off a zone started 1,000 cold executors within 5 s, on machines that had just taken on half as
much again. They added nothing, as every core there had twenty executors already. In the same test, with machines 60% busy
and a zone cut off for 20 s:

| | Started while it was cut off | And by 15 s after the healing |
|---|---|---|
| Before | 1,000 | 1,372, as slots were moved back cold |
| After | 49 | 49 |

Never replacing them was the simpler rule, but `--min` is a promise, and a small cluster must keep it within 30 s. Hence the
trickle of four a second. "Busy" is of the whole machine: on the fleet, executors' own CPU time was under half of their
machines', so it would have called a full machine calm. What this does for latency has not been measured.

## A mistake

With rarer heartbeats, agents also read their executors' CPU time more rarely than they pinged them. An executor that was too
busy to answer then seemed to use no CPU, and was killed as frozen: all 3,000, in the first run of the test. The time is now
read with each ping.
