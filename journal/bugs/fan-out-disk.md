# Fan-outs were saved that could never be folded

**How it showed.** Fifty fan-outs of 10 MB were saved on disks of 400 MB. No fold fitted after that, and even deletes were refused.

**Cause.** A store counted a fan-out's entry once, though its rows have it once for each feed. And a burst can be over before the next heartbeat.

**Fix.** A store counts unfolded records as the rows that they will be. Controllers say how many more bytes would take some store to 90%,
and each leader refuses, with 507, fan-outs that would take its last three seconds' worth past its share of that.

**Tests.** `a_fan_out_that_has_yet_to_be_folded_counts_as_the_rows_that_it_will_be`, and the ledger's
`a_burst_of_fan_outs_is_cut_off_before_the_stores_can_report_it`.

**Cost.** Near the limit a fan-out is counted twice for three seconds. The pulse has a new field.

**That refused too much.** A fan-out above one ledger's share got 507 however often it was tried, even if the others were idle: an independent check saw that with
40 MB, eight ledgers and empty disks of 400 MB. To let each ledger take one of any size that fits would bring the bug back, as all may do so at once.

So each leader now claims, in its heartbeats, what it has lately saved or is about to, and pulses carry all claims (rule 133). A fan-out above the share waits for
three heartbeats, and is refused only if it does not fit beside the others' claims. `Report` and `Pulse` have a new field. The tests are
`a_fan_out_that_fits_is_saved_though_it_is_above_one_ledgers_share` and `rule_133_…`.

**An independent check** broke that in three ways. A new leader began its count afresh, so a failover let a ledger take all the room twice. A claim grew by one fan-out for each
wait, so of 20 that fitted, 7 were saved in 3 s; an executor gives up after 4 s, with 503. And one ledger's claim, for rows that the stores had already counted, gave the others 507.

Now every member counts and claims, each waiting fan-out adds to the claim at once, and its wait begins when a pulse shows that. Claims only delay: a 507 rests on the stores' own report.
A call that has waited, and then no longer fits, still gets 503, as its executor has sent it more than once (rule 87). Its retry gets the 507.
The tests are `a_new_leader_counts_…`, `fan_outs_above_the_share_wait_together_…` and `a_fan_out_that_only_others_claims_keep_out_…`. The wait is about 0.3 s longer.

**Found by** the independent reviews of b050f8b.
