# Fan-outs were saved that could never be folded

**How it showed.** Fifty fan-outs of 10 MB were saved on disks of 400 MB. No fold fitted after that, and even deletes were refused.

**Cause.** A store counted a fan-out's entry once, though its rows have it once for each feed. And a burst can be over before the next heartbeat.

**Fix.** A store counts unfolded records as the rows that they will be. Controllers say how many more bytes would take some store to 90%,
and each leader refuses, with 507, fan-outs that would take its last three seconds' worth past its share of that.

**Tests.** `a_fan_out_that_has_yet_to_be_folded_counts_as_the_rows_that_it_will_be`, and the ledger's
`a_burst_of_fan_outs_is_cut_off_before_the_stores_can_report_it`.

**Cost.** Near the limit a fan-out is counted twice for three seconds. A new leader begins its count afresh. The pulse has a new field.
