# A write by a package freed a global for the app

**Found by** an independent test of the fixed top level.

**How it showed.** After `await import("zod")`, `globalThis.count++` passed, and gave every call the same id.

**The cause.** Only the first write to each object was judged.

**The fix.** An object stays guarded after a trusted write. See [the decision](../judging-the-top-level.md).

**Tests.** `what_a_package_has_written_to_is_still_fixed_for_the_app` in `crates/runtime/tests/ids.rs`.

**What it cost.** Each write of a package to an object of its top level is judged, and not only the first. The decision has the figures.
