# A drain never ended while imports kept committing

**How it showed.** An independent check drained a store while imports committed more often than `--request-limit-s`. Its ranges were copied, but it stayed on as `leaving`.

**Cause.** Former replicas stay until the others are synced a request's limit past the range's handover. Rule 60 moved every handover to the time of each import's record, so that moment never came.

**Fix.** An import moves the handover only so far that they stay until its record is synced, which is all that rule 60 asks. That is so before the next import can begin.

**Test.** `former_replicas_stay_only_until_the_others_are_synced_past_an_imports_record`.

**Cost.** None known. No message or format has changed.
