# An ordered id went back after a callee threw

**Found by** an independent test of ordered ids.

**How it showed.** A callee made an id and threw it in an `AppError`. Its caller's next id sorted before that one.

**The cause.** An id's turn is its place in the request's log of writes, and a throw cut that log back.

**The fix.** A callee that throws leaves a write to no key for each place up to its last id. Those travel as writes do, so it holds for callees on other executors, and they are dropped before the request is saved.
Counting only ids would be smaller, but would go back if a callee ran on an executor of the last release.

**Tests.** `an_ordered_id_sorts_after_those_of_earlier_requests_callees_and_turns_at_a_guard`.

**What it cost.** Each such place counts 8 bytes against the request's 8 MiB. A callee that made no id leaves none.
