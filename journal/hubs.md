# Hubs, and a machine as the unit

**Problem.** On 200 machines a request cost 4.5 times what it cost on 12, and ten times with 3,000 executors. Our own
code was a third of that. The rest was packets: 19 a request, and 40 with 3,000 executors, against 6 on 12 machines.
On these machines a lone packet costs about 100 µs, counting what the host takes. Two products made them:

- gateways × executors, which gave 126,000 connections, each too quiet to batch;
- executors × ticks, with every executor's misses travelling alone.

Both count processes, where the network only cares about machines.

## Options

| For ticks and misses | |
|---|---|
| A relay on every machine | It exists already. But each takes in every record, the dearest product of all. Not tried |
| A tunnel that carries a machine's connections on one | Saves packets and changes no protocol. But the relay still works for 3,000 watchers, and each executor still misses every popular post for itself. Not tried |
| Use only as many of a machine's executors as it has cores | The cheapest by far, and it would have emptied the test: most of the 3,000 would never see a request. Not tried |
| **A hub: an executor to the relay, and a relay to its executors** | Chosen |

For gateways, [local routing](../docs/operate/local-routing.md) keeps a request on the machine that took it.

The hub cost little new protocol, because the executor's side of the conversation moved into a crate that both use.
It needed one change. An executor used to learn that a relay had replayed its gap by comparing two times. A hub can
never replay, and frontiers move in whole ticks, so the two would often have been equal by chance, and the executor
would have kept a cache that nobody watched. `Subscribed` now says it outright. We found that by reading.

The simulator has hubs in half its seeds. To see whether it would notice, we took four safeguards out, one at a time:

| Taken out | First seed to give a wrong answer |
|---|--:|
| A fill that the relay does not vouch for may not be cached below the hub | 4 |
| Reads under way when the hub has a gap are not watched | 1,125 |
| A hub that changes relay asks for its executors' keys, as well as its own | 0 |
| A hub forgets a key only when no executor has it | 0 |

## What it did

One run each. With 21 executors a machine, hubs answered 70 to 87% of the keys that executors missed. With two they
answered 17 to 30%, and with one they are a pure loss: 35 to 47 µs a request.

| For each request | Before: 200 machines, 36 executors on each of 84 | With hubs and local routing: 50 machines, 21 on each of 32 |
|---|--:|--:|
| Requests/s a machine | 105 | 400 |
| Packets, in and out | 39.5 | 6.2 |
| µs of busy machine | 5,334 | 933 |

The sizes differ; [the fleet's results](fleet.md) compare like with like.

## Wrong guesses

- **That local routing would be cheaper at every size.** On 12 machines at 9,000 requests/s, three gateways in front of
  six executors cost 789 µs a request, and nine machines with both cost 881. A gateway that has a machine to itself
  gathers several requests in each nap. Local routing only stops the cost from growing.
- **That a longer nap would win that back.** At 4 ms instead of 1 it saved nothing that we could tell from noise.
- **That machines are alike.** At one load, one was 28% busy and another 70%. With each user tied to a machine, the
  slowest set everyone's p99. Gateways now report their load, and `hence bench` weighs them by it, as a load balancer can.
  The next run had all nine between 60 and 74%.
- **That an executor which leaves its relay need never go back.** It had not mattered. But one that started a moment before
  its hub was ready did without it for good. Whoever is away from their first choice now asks after it, and returns.
