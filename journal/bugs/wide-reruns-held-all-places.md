# Eight slow reruns held up all of an app's watches

**Found by** an independent test of [the limits on live queries](../what-live-queries-may-take.md).

**How it showed.** Beside ten slow watches of some 4,000 keys each, a quick one came 1.4 s late. Beside six it took 7 ms.

**Cause.** A rerun takes up to 8 of its app's 64 places at a gateway, by the work that its answer will be. A first run gives its places back when it stalls, but a rerun kept them for as long as it ran.

**Fix.** A rerun that has had no answer for 250 ms keeps one place. To give back all was rejected: while the executors stall, every wait of the app would then pile into its lane.

**Test.** `wide_reruns_that_are_stuck_keep_out_others_only_as_narrow_ones_do` (gateway).

**Cost.** A timer for each rerun. After a stall, the answers of up to 64 wide reruns can come together, where those of 8 could. A quick watch can still wait 250 to 500 ms behind each eight slow ones that begin.
