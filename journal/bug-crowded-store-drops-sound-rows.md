# A crowded store dropped sound rows after a passing read error

**How it showed.** In the simulation (seed 1098, just after 7fee5a2), one store had read errors for a moment while its disk was full. Two other machines were then destroyed, and two ranges were lost for good.

**Cause.** The store had set its rows aside. A store that is over 60% full dropped such rows as soon as two other replicas were whole, though they could by then be read again.

**Fix** (rule 205). It drops them only once its tries to read them have failed for `--repair-after-s`. A disk that fails its reads for longer counts as lost, as a store that is down for that long does.

**Test.** `rule_205_a_read_error_that_passes_costs_a_crowded_store_no_rows`.

**Cost.** Where the damage is lasting and a copy does not fit beside it, the repair begins `--repair-after-s` later.

**Still open.** An error that outlasts that time, 10 s by default, still costs the copy. And `failing_since` is one time for the whole store, so while older damage is unrepaired, a new error counts as lasting at once.
Either way two other replicas are whole when the rows go. The two tests `known_issue_a_long_read_error_…` show them. No fix was tried.
