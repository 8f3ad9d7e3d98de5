# Telling a lost history by its tokens and nodes

**The problem.** After every disk had gone back to an image, the token of a lost write got a 200 and the old value: at once, or after 48 s of 504s, once cluster time had
caught up. Nodes that knew better told a fork by a ledger's last 16 branches, and by two lists of special cases (`unproven`, `newest_member`) that still missed bystanders.

**The design** (`causal/src/starts.rs`). Each cold start of the controllers adds a random id to the map. The first time that a ledger then goes on from its disks alone, the map notes
its last record and its reservation. Tokens and nodes' copies of the map name the latest id, and are of a lost history if that is unknown, or if they are past an end that a later start noted.

| Also considered, and not built | |
|---|---|
| Refuse a token from the future | Time catches up |
| Have a cold start jump over the lost times, and refuse tokens in the gap | It needs no id, but rests on wall clocks, which cluster time does not |
| An id and no ends | Images of a running cluster have the lost history's id |
| A start for each cold recovery of a ledger | Gateways run on through that, and would sign later times with the earlier id. A cold start of the controllers already ends their leases |
| Bound a snapshot by the lowest of the ledgers' ends | A session that trades references to a live ledger has a snapshot past a dead one's end. So references are checked against their own ledger, and snapshots against the highest |

**The hard part was to refuse no sound token.** A gateway can outlive the controllers and the ledgers, and miss a start. So it signs only under a lease, a lease needs the latest start, and a
ledger goes on only once all gateways have that or their leases have run out. An unknown id is refused only under a lease that is newer than the token.

**Cost.** A token is 11 characters longer, 220 at most. A token of the latest start costs one comparison, and 8 more bytes under its MAC. A restart of everything waits 1.25 leases longer if a gateway is away.
An answer that comes while its gateway has no lease waits for one, and is a 503 after 1.5 s.

**What it cannot see.** Closed times are not logged, so a token that has only read is bounded by the reservation in the image, up to 400 ms ahead of it. Tokens [now name a record](bugs/token-from-within-a-reservation.md) for that. The list is bounded by the room in the map, at 1,024 starts.

A store that followed an epoch further than its members' images has the same map as they do. It is told by the epoch's ceilings, which every cold recovery now records.

**Tests.** `lost_history` in the end-to-end tests, and `starts` in those of the gateway and the controllers.
