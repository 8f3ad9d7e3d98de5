# Each callee held a copy of a large map

**How it showed.** A mutation put one field of a 4 MB map, and 1,000 callees each read two. The executor grew to 4 GB.

**The cause.** Each call keeps the values that it has folded its request's writes into, and nothing weighed them.

**The fix.** They are weighed with the rest, and past 256 MiB the heaviest are dropped, to be folded again if needed. That counts as a miss, so it causes no 422. The same request now peaks at 341 MB.

**Tests.** `callees_that_wait_do_not_each_hold_a_copy…`.

**What it cost.** Nothing below that bound. The copies are still made, so that request takes seconds.

**Found by** an independent test.
