# A gateway that was cut off kept its barriers

**Found by** a run of `scripts/evening` with 600 nodes. At the loss of a zone the slowest writes took 1.5 s, and the slowest barriers 5.2 s.

**Cause.** That is by reading. A gateway refuses its calls 1.5 s after its lease has lapsed, but it held a saved barrier until that was cleared or the request's 30 s were over. One that is cut off hears of no clearing, so only the client's own timeout ended the wait.

**Fix.** Such a barrier now gets `503 no_lease` with the other calls. Its retry at another gateway finds the receipt, and waits there.

**Also,** 19 leases lapsed again within 2 s of that zone's return, most of them for a moment. The first brokered lease after a cut was a short one, just when connections are being made and caches catch up. A gateway now asks for
[a longer lease](stalls-ended-brokered-leases.md) as soon as a renewal is overdue, and not only once a late one has come. Neither change has been run on those machines.

**Tests.** `a_gateway_that_is_cut_off_gives_up_its_barriers…` and `gateways_that_were_cut_off_come_back_with_leases_that_outlast_a_stall`.

**Cost.** If most controllers are down for over 2 s, a barrier needs a retry, as other calls do.
