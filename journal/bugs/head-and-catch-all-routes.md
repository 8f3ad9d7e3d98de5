# HEAD ran the wrong route, and a catch-all was refused

**Found by** an independent test of routes.

**How it showed.** HEAD `/users/me` ran the HEAD route of `/users/:user`, and not the GET route of its own path. `/*rest` could not be deployed beside `/:user/feed`.

**The cause.** Any HEAD route went before any GET route. And one `matchit` router cannot hold a parameter and a catch-all at the same place.

**The fix.** A method has one router for each place of a catch-all. The closest match among all routers wins, and for HEAD those of GET take part.

**Tests.** `the_closest_pattern_wins_among_catch_alls_and_between_head_and_get`.

**What it cost.** Nothing.

**The fix broke a roll,** as an independent test found. Such a pair could be deployed before the upgrade was finalised, and a node of 424dc34a then could not load the app.
`hence deploy` now refuses it at level 1 (`a_cluster_of_424dc34a_opens_whole_before_and_after_it_is_finalised`).
