# Murmurline's page showed a hidden post again

**How it showed.** With two timelines in flight, the first slow on its way there and the second on its way back, a post that had
just been hidden left the screen and came back.

**The cause.** The page took the later question to have the later snapshot. Calls that overlap have no order: neither carries the other's token.

**The fix.** It asks for one timeline at a time. The client's README now says this of calls that overlap.

**Test.** "the page asks for one timeline at a time", in `console/test/pages.test.mjs`.

**The cost.** The refresh after a click waits for one that is under way.

**Found by** the independent reviews of b050f8b.
