# Large writes made an executor drop its link to a ledger, and large reads a cache server its link to an executor

**How it showed.** With no fault, 40 clients that each wrote 8 MB held small writes beside them for 5 to 8 s. Ten that each read 55 MB had the cache server hang up on their executor,
which refused all that it had.

**Cause.** That of [large calls](bug-large-calls-cut-executor-link.md): a link is dropped at a backlog of 128 MiB, and neither sender looked at its own.

**Fix.** An attempt waits at its executor while the link holds 48 MiB, less four times the attempt's size. A cache server answers "overloaded" in place of values that would take the
link past 112 MiB, so those calls wait at their gateway.

**Tests.** `a_large_attempt_waits_for_room_on_the_link_and_leaves_it_to_small_ones` (executor) and `large_answers_are_refused_before_they_overfill_the_link` (cache server).
The slowest small write then took 1.7 to 3 s, on four cores of a build that was barely optimised.

**Cost.** A look-up for each attempt and each answer with values; not measured. A refused answer has been fetched in vain.

**What is left.** Under the same loads a few of the large calls still get 503 and not 429: an attempt is given up after 4 s, and a cache server that is silent for half a second is taken for frozen.
A 429 would keep a call on its machine, which is wrong if the link is full or the server silent because of a fault, and an attempt that has been sent may yet be saved. No fix was tried for the first.
`known_issue_a_large_attempt_that_finds_no_room_is_refused_as_unavailable` shows the first of the two.
An independent check, on four crowded cores, saw it for a quarter to a half of the 55 MB reads, each time for the server's silence, and for at most 4 of 93 large writes. All small calls beside them were served.
The silence has since been [traced and mended](bug-busy-cache-server-taken-for-frozen.md).
