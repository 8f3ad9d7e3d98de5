# A caller saw a callee's writes before it saw the callee return

**How it showed.** An independent test had 30 callees with an `affinity` each add a member, and the caller count the set as each returned. In 20 of 20 requests the set had too many, by up to 10.
So it did if a callee's read was too large. Nothing was lost, but what the caller read depended on where its callees ran.

**Cause.** A callee's writes were merged as it ended, and its promise was settled in the caller's next step. Callees that run elsewhere can end several at a time between two steps.

**Fix** (rule 355). The caller holds each callee's writes apart, and merges them in the step that settles its promise. They are kept with the caller, and not in the queued step, so that an eviction or a rerun drops them.
Guards' turns are as they were, since a callee counts as running until it is settled.

**Test.** `rule_355_a_caller_sees_a_callees_writes_only_once_it_has_seen_it_return`.

**Cost.** The limit of 8 MiB is checked at the merge, so more than that can be held until then. It counts towards the executor's bound on memory, and can cause a refusal but no 422.

**An independent test** broke the first form of this. Callees that ended together were settled last first, and now their writes followed: of ten appends with one affinity, a feed had the last first.
They are now settled in the order in which they end (`rule_355_callees_writes_are_merged_in_the_order_in_which_they_end`). With that, 583 random trees of callees under kills lost and repeated no write.
