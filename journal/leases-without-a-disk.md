# Barrier leases from controllers that remember nothing

A barrier is safe if no gateway can start a request below its stamp once it is answered. The design's
rule 17 says that a restarted controller "remembers its floor". Everything here was reasoned, then
pinned by a scripted test in `crates/control/tests/control/leases.rs`; nothing was timed on a real
cluster for this entry.

## How a restarted controller finds a safe floor

| Option | Why not, or why |
|---|---|
| Sync the floor to its disk | A sync every tick, and a node may come back with an old or empty disk anyway |
| Keep it in the registry | A write every tick, and barriers would stop when etcd does |
| Take the frontier that ledgers report | A deposed leader that does not know it yet reports an old one |
| Ask the other controllers | The only other one that cleared the barrier may be the one that is cut off |
| **Append an empty record, and grant nothing until the floor has passed its stamp** | Only a true leader can save it, and it is stamped above all that its ledger has closed, so above anything cleared |

The cost: a controller that restarts while some ledger is stalled cannot grant until that ledger
moves. If most controllers restart during such a stall, reads stop too. We accept that, since it takes
three faults at once, and `hence status` names the ledger.

## Two outages that we keep

We came back to that, and to its sibling: most controllers restarting while etcd is down. All reasoned.

| Way out | Why not |
|---|---|
| Take the floor from controllers that did not restart | It must hear one from every majority that it was in, which is most of the others. Then they are a majority without it, and nothing had stopped |
| Take it from gateways | One that was cut off has an old floor, and the one that answered the last barrier may be dead |
| Probe only the ledgers that run | That gives a safe floor, but above the stalled frontier, where no store can answer |
| Let apps without barriers do without leases | A gateway that is cut off cannot know that the app has not been deployed again with one |
| Take the map from any node that has it | Its council may be two changes old. {A, B} of {A, B, C} would grant while {C, D, E} cleared barriers |

Each would trade a rare outage for a rare wrong answer, so both are listed as not promised.

## A wrong first version: the gateway that never hears

At first `cleared` was the lowest floor reported by any unexpired holder. Reading the gateway's half
beside it showed a hole. Behind a one-way partition, a gateway's renewals keep arriving and its
grants are lost. Its lease is extended for ever, its floor never rises, and every barrier in the
cluster waits for ever. A *dead* gateway cost 1.25 s; a deaf one cost everything.

Refusing to renew a holder that lags would work, but needs a second timer and makes barriers advance
in jerks. The fix is one line of arithmetic instead. A grant may be used only at or above the floor
that it carried, and every grant older than a lease has run out. So the floor *as it stood one lease
ago* is always cleared, whatever holders say.

## Changing the set of controllers

Two majorities meet only if their sets differ by at most one member. A cluster that grows from three
controllers to five passes through sets where {A, B} and {C, D, E} are both majorities. Joint
consensus would be the general answer; we took the one-at-a-time rule, which is far less code:

- renewals and grants name the set (`Map::council`), and count only under it;
- a second change waits until most members have known of the first for a whole lease;
- each change is followed by a new probe.

So controllers join about 1.3 s apart, and gateways hold requests for one probe at each change. For
the same reason the lease's length cannot be changed after a cluster is made.

## Floors that rise all the time

Grants could raise the floor only when a barrier is waiting. We raise it every tick, two ticks behind
the frontier: a barrier then needs no message of its own, and the path that barriers depend on runs
all day instead of rarely. The price is that a gateway whose executors' relays lag waits for them
even in an app with no barriers. The other way was not built.

**Later**, a barrier was given messages of its own after all, to be answered sooner: see [links-and-wake-ups](links-and-wake-ups.md#ticks-and-barriers).
