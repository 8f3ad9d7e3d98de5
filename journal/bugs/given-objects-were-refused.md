# Listed packages were refused for changing what they had been given

**Found by** an independent test of [the rebuilt judge](../judging-the-top-level.md), before it was released.

**How it showed.** Nine apps that 424dc34a ran got a 422 in every call, among them ajv with a keyword of the app's own, a grammar for highlight.js, and zod with a `g` pattern.

**The cause.** A listed package was trusted only with things that it had made itself.

**The fix.** An object that a listed package holds, and the app does not, counts as that package's. The tables of a moment's locale are on the list for an app that holds one.

**Tests.** `what_a_package_made_for_others_is_not_its_own_wherever_it_is_kept`, and `crates/bundler/tests/popular/uses.txt` with the real packages.

**What it cost.** One more walk over what listed packages hold, as an app loads.
