# lodash could not curry, and faker gave no names

**Found by** an independent test of the fixed top level.

**How it showed.** `_.curry`, `_.partial`, all of lodash/fp, and every method of faker that uses locale data got a 422, and no setting helped.

**The cause.** lodash notes when it last wrapped a function, and faker keeps a proxy for each part of its locale. The list had neither, as its one sample of each package used neither.

**The fix.** The list names those two variables of lodash, and the function of faker. `uniqueId` and a seeded generator are still refused. See [the decision](../judging-the-top-level.md).

**Tests.** `crates/bundler/tests/popular/uses.txt` and `counters.txt`, which `scripts/survey-packages` runs.

**What it cost.** The line for lodash/fp names variables of a minified build, which a later version may rename. Its calls would then be refused again.
