# A request ran in its host's former app

**Found by** an independent test of clocks and pauses.

**How it showed.** A gateway was cut off while a host was moved to another app. Orders that were sent afterwards were saved in the former app once it had a lease again. A path that a deploy had closed was served to strangers in the same way.

**Cause.** An HTTP worker finds the route by whatever map it has. The gateway held the call until it had a lease and a new map, and then checked only the credential again.

**Fix.** A call keeps its host, method and path. If the map has changed when it starts, its route is found again, and it gets 503 unless that is the same one.

**Test.** `a_route_that_was_found_by_an_old_map_runs_only_if_the_present_one_leads_there`.

**Cost.** Those three texts are copied to the gateway's thread. A request that is between the two threads just as a deploy gives its own path to another route gets 503.
