# No call was served for 10 s after a power cut with scattered clocks

**Found by** the simulation: seed 1515, and seed 12 of `sends`, failed liveness once [gateways waited for the date](own-clock-before-the-date.md).

**Cause.** With one machine gone and no majority of clocks in agreement, controllers withheld the date for 10 s, though they had heard nearly every machine.

**Fix.** After 8 s, most machines will do. Of the clocks that could still be the median, the one nearest to cluster time gives the date. An even split is settled so too, where it went to the slower side.

**What failed.** The first fix took the median of those heard after 3 s. An independent test then got a `ctx.now()` a year out, from two slow clocks of five while two right ones booted 8 s late.

**Tests.** Those seeds, `most_machines_give_a_date_though_their_clocks_disagree` and `cluster_time_settles_an_even_split`.

**Cost.** After a long downtime, a clock that stood still through it may give the date for those last 2 s.
