# A generator on `globalThis` repeated ids

**Found by** an independent test of the fixed top level.

**How it showed.** With `globalThis.rng ??= rngChacha20()`, 20 orders got 200 and one was kept.

**The cause.** Whatever the global object led to counted as the own state of a package, which the package may change.

**The fix.** What a package makes for the app, or for another package, is its own only if that same package holds it and the app does not. So a generator on a built-in, on the exports of its package or inside an unlisted package is fixed too. See [the decision](../judging-the-top-level.md).

**Tests.** `what_a_package_made_for_others_is_not_its_own_wherever_it_is_kept` in `crates/runtime/tests/ids.rs`.

**What it cost.** A listed package may no longer change a thing that another package made, or a global.
