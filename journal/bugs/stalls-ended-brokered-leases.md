# Hosts that stalled lost their brokered leases again and again

**Found by** [a run on 500 machines](../runs/a-third-evening.md), in which running gateways' leases lapsed 4,871 times, and then by an independent test of nine nodes.

**How it showed.** With `--lease-ms 2000`, a gateway whose host stalled for 600 ms at a time lost its lease every 1.9 s. With direct leases none did.

**Cause.** A brokered lease was always 45% of the setting. It counts from the request, and the grant comes only with the broker's next cycle, by when the host may have stalled again. So it had to outlast two stalls.
The remedy for slow renewals, to ask the controllers in the last third of the lease, is of no use to a process that is stopped for that whole third.

**Fix.** A gateway times how long a lease it would have needed, and after a close call asks its broker for twice that, up to the whole setting (`gateway/src/lease_length.rs`). The broker asks the controllers for the longest of its gateways' leases,
and waits for each gateway by that one's own. The lengths travel from level 2.

| Option | |
|---|---|
| Renew directly while renewals are slow | Not built. Barriers reach direct holders by rounds, which cost 750,000 packets a second among 3,000 gateways, and the hosts that stall are those short of CPU |
| The controllers give the broker a long lease, and the broker gives short ones within it, both counted on the gateway's clock | Not built. Even a first stall of the controllers would end no lease. But a barrier would wait 1.25 s for every dead broker, and on small clusters a broker shares its machine with a gateway |
| **A lease as long as its gateway has lately needed** | **Chosen** |

**Tests.** `hosts_that_keep_stalling_keep_their_brokered_leases…` and `controllers_that_keep_stalling_end_brokered_leases_only_the_first_time` in the simulation, and `each_gateway_gets_the_length_that_it_asked_for…` for the broker.
The test of nine nodes had no lapse in 30 s of stalls.

**Cost.** For up to 30 s after a close call, that gateway's death, or its broker's, delays barriers by up to 1.25 times `--lease-ms`. The first long stall after a calm still ends a lease.

**Leases were also counted twice.** With 3,000 nodes the controllers counted up to 3,963 leases. A gateway that turns to another broker stays on the books of the first until its lease has run out, and one that tops its lease up is a direct holder too.
A broker now leaves out of its count those who have turned to another (`a_gateway_that_has_turned_to_another_broker…`). A gateway with a longer lease also turns and tops up less often.
