# A logout's date was ignored

An independent test of dates found this, in two forms. After three parallel renewals, the same session's shorter date did nothing. And `{ at: ctx.now() }` did nothing in the same millisecond as a renewal that it had seen.

**The cause.** A key kept two dates. More were merged under a stamp that only a snapshot contains, so references to all three did not replace them. And `ctx.now()` is rounded down, so it seemed to have passed before the renewal.

**The fix.** A run whose date would lose in its own view runs again, on a snapshot that has all it has seen. A date of `ctx.now()` is the request's exact time. Neither changes the fold. From level 2 on a key also keeps seven dates apart.
Forgetting the third date was passed over, as a key would then expire before a concurrent date that should count.

**The test.** `slow_calls::a_date_replaces_any_number_that_it_has_seen_in_the_same_millisecond_too`, and the simulation's `lives`.

**The cost.** Such a logout waits a tick or two for the frontier.
