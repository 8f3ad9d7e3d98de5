# No call was served for 10 s after a power cut with scattered clocks

**Found by** the simulation: seed 1515, and seed 12 of `sends`, failed liveness once [gateways waited for the date](own-clock-before-the-date.md).

**Cause.** With one machine gone and no majority of clocks in agreement, controllers withheld the date for 10 s, though they had heard nearly every machine.

**Fix.** After 3 s, most machines will do. As the date may then rest on two clocks, an even split goes to the side nearer to cluster time, where it went to the slower.

**Tests.** Those seeds, `most_machines_give_a_date_though_their_clocks_disagree` and `cluster_time_settles_an_even_split`.

**Cost.** If most of the machines that have booted have wrong clocks, their date is given after 3 s instead of 10, until the others are heard.
