# Large writes made an executor drop its link to a ledger, and large reads a cache server its link to an executor

**How it showed.** With no fault, 40 clients that each wrote 8 MB held small writes beside them for 5 to 8 s. Ten that each read 55 MB had the cache server hang up on their executor,
which refused all that it had.

**Cause.** That of [large calls](large-calls-cut-executor-link.md): a link is dropped at a backlog of 128 MiB, and neither sender looked at its own.

**Fix.** An attempt waits at its executor while the link holds 48 MiB, less four times the attempt's size. A cache server answers "overloaded" in place of values that would take the
link past 112 MiB, so those calls wait at their gateway.

**Tests.** `a_large_attempt_waits_for_room_on_the_link_and_leaves_it_to_small_ones` (executor) and `large_answers_are_refused_before_they_overfill_the_link` (cache server).
The slowest small write then took 1.7 to 3 s, on four cores of a build that was barely optimised.

**Cost.** A look-up for each attempt and each answer with values; not measured. A refused answer has been fetched in vain.

## Such an overload got 503 and not 429

**How it showed.** Under the same loads, 4 to 6 of about 130 large writes got 503. So did a quarter to a half of the large reads, as their cache server was [taken for frozen](busy-cache-server-taken-for-frozen.md), which has been mended.

**Cause.** An attempt was given up as unavailable after 4 s, even if it had only waited for room. And a leader takes all from its links at once, so most of the queue lay there, where the executor did not count it.

**Fix.** An attempt of over 1 MiB also counts those that its leader has not yet judged. The wait for room is reported, so the gateway's window narrows. One that has found no room in 1 s is refused as overloaded, and goes back
to the gateway's queue. That is safe, as it was never sent (rule 87). A link that is dead is still dropped within 3 s, and the attempts that were sent on it still get 503.

**Tests.** `a_large_attempt_that_finds_no_room_is_refused_as_overloaded` and `large_attempts_do_not_pile_up_at_a_leader…` (executor). On three cores of a barely optimised build, none of 202 large writes and none of 775 reads of 55 MB then got 503.
The slowest small write beside them took 0.8 s. With the refusal alone, 6 of 138 writes still got 503, and a small one took 3.3 s.

**Cost.** An executor has at most 48 MiB of large attempts, less three times the newest, out at one leader. A call that goes back is run again. No message changed.
A cache server that gets so little of a core that it is silent for 180 ms is still left for another machine, as nothing tells it from a frozen one.
