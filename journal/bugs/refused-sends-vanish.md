# A refused send left no trace

**Found by** an independent test of `ctx.send`.

**How it showed.** Twenty requests with no mutation got 401. `hence jobs` had none of them, and `hence logs` nothing.

**The cause.** Only a status that calls for another try counted as a failure. Any other ended the job, and a gateway logs one trouble a second.

**The fix.** `Exchange::fate` tells taken, refused and open apart. A refusal that no mutation will hear of is logged and kept as failed, at once.

**The cost.** A receiver that answers a success with a redirect now leaves failed jobs. Give such a request a mutation.

**Test.** `a_refused_request_with_no_mutation_is_kept_as_failed_and_logged`.
