# A route that renamed its parameter crossed its new guard

**Found by** an independent test of pairs of features.

**How it showed.** A deploy changed `POST /add/:who` to `POST /add/:id`, with the guard `id`. A slow request of the old code was then saved with no guard. Three additions got 200, and the total was 2.

**The cause.** Ledgers and controllers compared a function's guard with that of the same name in the other code. A route's name includes its parameters' names, so they found none, and took that for no change.

**The fix.** Both ask `Manifest::guards_otherwise`. A route that the other code lacks is compared with the one of the same shape, or else with each that overlaps it, and differs if either has a guard. That also covers a `:name` that becomes a `*name`, or text.
The first form compared with all that overlap, and an independent test showed that a guarded `/*rest` then failed the running requests of any renamed route.
To count every route that has gone was simpler, but would have interrupted the running requests of any route that a deploy removes.

**The tests.** `rule_671_a_route_that_has_gone_does_not_cross_the_guard…` and `a_route_that_gains_a_guard_under_another_name…`.

**The cost.** Such a request cannot run again, as the new code lacks its name. It gets 503, and applies nothing. For two hours after such a renaming, each deploy of the app holds up guarded calls for about 0.3 s.
