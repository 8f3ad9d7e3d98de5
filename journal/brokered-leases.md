# Leases through brokers

**The problem.** With 3,000 gateways, every controller answered 9,000 renewals a second and ran a round every 20 ms. A barrier waited 1.25 s for each gateway that died,
and one dies every few seconds. A shorter lease cures the wait, and multiplies the renewals.

## The options

| Design | Built | What a controller keeps for a gateway | A death delays a barrier by |
|---|---|---|---|
| Direct renewals, and rounds through delegates | Yes: `--leasing direct` | Its floor, map and lease | 1.25 s |
| Through relays, clearing by age | Yes: `--leasing aged` | Nothing | Nothing, as every barrier waits out a lease |
| Through relays, which report the lowest floor | Yes: `--leasing brokered` | Nothing | 0.56 s |
| Relays hold long leases, and grant short ones themselves | No | Nothing | 0.56 s |

The last would keep the old margin for controllers that stall. But a relay that was paused unseen would grant leases with stale floors, and the argument would rest on a third clock.
A broker that only passes grants on needs no new assumption. [The argument](../docs/internals/leases.md) is the controllers' own, with the broker as the holder.
