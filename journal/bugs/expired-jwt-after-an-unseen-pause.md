# An expired JWT was taken after an unseen pause

**Found by** an independent test of clocks and pauses.

**How it showed.** A serving machine was paused so that its monotonic clock missed the pause. Mutations that were sent afterwards, with a JWT that had expired meanwhile, got 200.

**Cause.** The gateway's date was that of the last pulse, carried on by its own clock. A new lease came within milliseconds, and a new pulse only with the next heartbeat.

**Fix.** Each grant carries the date, and a call's date is at least that of the majority which its lease rests on (`gateway/src/terms.rs`). Forgetting the date at each lapse was the other way. But a gateway that renews before any call arrives never sees a lapse, and after a real one a whole fleet would send heartbeats at once.

**Test.** `a_call_after_an_unseen_pause_has_the_true_date`.

**Cost.** A grant is eight bytes longer. That is a change of messages, so an upgraded cluster has the fix once it is finalised.
