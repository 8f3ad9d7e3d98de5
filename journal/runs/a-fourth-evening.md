# A fourth evening

**The question, written before the machines were borrowed.** With caches that leave relays which are far behind, and leases that fall back from brokers in time, does a fleet
grow tenfold and shrink again through power cuts, a deploy, a leader's death and a zone's loss, with no wrong answer, no lost write, no call failed by the growth, the shrink or the zone's return,
no lapse of the lease of a running gateway that is not cut off, and barriers' p99 within 750 ms?

One machine cannot answer that, as it has no links between hosts and too few cores for 128 loaded gateways. Only 86 core-hours could be had, so the run is a fifth of the last one's size.
