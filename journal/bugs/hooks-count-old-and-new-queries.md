# A page went blank when its list changed

**Found by** an independent test of the clients.

**How it showed.** Moving from 150 rows with a query each to the next 150 threw from an effect, and React unmounted the page.

**The cause.** Old queries were stopped in a microtask, and new ones started at once. So both counted against the 256 that a client may have.

**The fix.** One microtask stops the old queries and then starts the new. A query for which there is still no room has the error `too_many_watches`, and starts when there is.

**Tests.** "a page may replace all its queries in one render", in `sdk/test/live.test.mjs`.

**What it cost.** Nothing.
