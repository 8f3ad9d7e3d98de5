# A test took moved executors for dead ones

**How it showed.** `a_function_that_breaks_a_limit_harms_no_other` failed twice in CI. Two of three executors had exited with status 0, and been replaced.

**The cause.** The test was wrong. Its first calls all go to one gateway, and one of them spins for a second. That machine then needs more executors, and the app may have only three. So the plan moves those of machines whose gateways have had no call yet, and moves them back when they have one. One spinning call at one gateway shows the moves, with 929ce747 too.

A crowded host was blamed first, and the test was made to run alone. It failed so too.

**The fix.** The test asks that every executor which ended did so with status 0, and that each which has gone is logged so. Only one that is dismissed and drains exits with 0. It runs beside the others again.

**What it cost.** Nothing.

**Found by** CI.
