# Whether a callee's too-large read could be caught depended on where it ran

**How it showed.** An independent test had a mutation catch the error of a callee that read 36 MB of one feed. It was a 200 if the callee ran on another executor, and a saved 422 if on its own.

**Cause.** All the calls of a job miss in one message, and "too large" failed the job. A callee elsewhere is a job of its own.

**Fix.** Rule 351. A read notes the calls that it is for. If it is too large, and is for one call or has one want, those calls throw. Otherwise half as many calls may ask at once, until that is so.

**Test.** `rule_351_a_read_that_is_too_large_fails_only_the_callees_that_made_it` (executor).

**Cost.** Among n calls that wait together, up to log n more reads are made in vain for each that fails. A request that catches the errors of very many, on different keys, may run out of time and get a 504.

An independent test attacked the fix on real processes, and found that [it could skip removes](search-for-a-large-read-skips-removes.md), and that [writes could show early](caller-sees-writes-early.md).
