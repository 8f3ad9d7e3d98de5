# A drain never ended while imports kept committing

**How it showed.** An independent check drained a store while imports committed more often than `--request-limit-s`. Its ranges were copied, but it stayed on as `leaving`.

**Cause.** Former replicas stay until the others are synced a request's limit past the range's handover. Rule 60 moved every handover to the time of each import's record, so that moment never came.

**Fix.** An import leaves the handover alone. While the map says that one is committed, former replicas also stay until the others are synced past its record, which is all that rule 60 asks. That is so before the next import can begin.

**Test.** `rule_60_a_replica_that_is_leaving_stays_until_the_others_are_past_an_imports_record_and_no_longer`.

**Cost.** None known. No message or format has changed.

**What we got wrong.** A first fix moved the handover to a request's limit before the record. An operator who lowered that limit just then would have had former replicas let go too soon.
